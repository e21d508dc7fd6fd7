"""Runs the functions that executors and `eval` have sent to a space.

It runs any code that a writer to that space gives it. docs/reference/futures.md has the details.
"""

from __future__ import annotations

import argparse
import signal
import sys
import threading
from contextlib import suppress

from ._futures import run, tuples
from ._transport.dial import find_space, find_target
from ._transport.lifecycle import Client
from .blocking import Space
from .errors import ShardlineError


def main() -> None:
    parser = argparse.ArgumentParser("python -m shardline.worker", description=__doc__)
    add = parser.add_argument
    add("--addr", help="nodes, separated by commas (default $SHARDLINE_ADDR)")
    add("--space", help="the space to serve (default $SHARDLINE_SPACE)")
    add("--credentials", help="connection file (default $SHARDLINE_CREDENTIALS)")
    add(
        "--processes",
        type=lambda text: text if text == "auto" else int(text),
        help="how many calls run at once, or auto for one on each core (default 1)",
    )
    add("--gpus", type=lambda text: text.split(","), help="a device for each process, such as 0,1")
    add("--time-limit", type=float, help="seconds after which a call counts as a crash")
    add("--idle-timeout", type=float, help="exit after so many seconds without a call")
    add("--stop-after", type=float, help="start no call after so many seconds")
    add("--grace", type=float, help="seconds that running calls get after that, or after SIGUSR1")
    options = vars(parser.parse_args())
    addresses, name, credentials = (options.pop(key) for key in ("addr", "space", "credentials"))
    notice = threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: notice.set())
    try:
        # Unlike `connect`, this awaits no greeting. `work` waits out an outage, and heeds a notice.
        client = Client(find_target(addresses, None, credentials))
        with suppress(KeyboardInterrupt), Space(client, find_space(name)) as space:
            space.work(run.NAME, *tuples.CALLS, stop_event=notice, **run.OPTIONS, **options)
    except ShardlineError as error:
        sys.exit(f"shardline: {error}")


if __name__ == "__main__":
    main()
