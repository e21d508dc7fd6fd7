"""Sees the errors that a job raises, also those that it catches."""

from __future__ import annotations

import sys
import threading
from collections.abc import Callable
from types import FrameType
from typing import Any

# Python reserves none of its uses for this number.
_TOOL = 4


def watch_errors(see: Callable[[BaseException, FrameType], None]) -> Callable[[], None]:
    """Return how to stop. Before Python 3.12 this slows Python code down, so use it sparingly."""
    if sys.version_info >= (3, 12):
        monitoring = sys.monitoring
        monitoring.use_tool_id(_TOOL, "shardline")
        monitoring.register_callback(
            _TOOL, monitoring.events.RAISE, lambda *args: see(args[2], sys._getframe(1))
        )
        monitoring.set_events(_TOOL, monitoring.events.RAISE)
    else:

        def trace(frame: FrameType, event: str, argument: Any) -> Any:
            frame.f_trace_lines = False
            if event == "exception" and isinstance(argument[1], BaseException):
                see(argument[1], frame)
            return trace

        threading.settrace(trace)
        sys.settrace(trace)
    return _stop


def _stop() -> None:
    if sys.version_info >= (3, 12):
        sys.monitoring.set_events(_TOOL, 0)
        sys.monitoring.free_tool_id(_TOOL)
    else:
        threading.settrace(None)
        sys.settrace(None)
