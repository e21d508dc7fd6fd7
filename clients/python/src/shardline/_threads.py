"""Starts the library's own threads."""

from __future__ import annotations

import signal
import threading
from collections.abc import Callable


def start_thread(target: Callable[[], object], *, unless_green: bool = False) -> None:
    """Run target on a thread that takes no signals, since those would not wake the main one.

    Under gevent a "thread" is green: it shares its starter's, whose signals must stay as they
    are. A target that blocks in a way that gevent does not patch must then not run.
    """
    starter = threading.get_native_id()

    def run() -> None:
        if threading.get_native_id() != starter:
            signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        elif unless_green:
            return
        target()

    threading.Thread(target=run, name="shardline", daemon=True).start()
