"""Holds up the ends of jobs whose programs a scheduler may have stopped before their worker.

A program that traps SIGTERM can exit with 0 and half its output, and leaves no trace of the signal.
So the end of a job that had a program waits for the worker's own signal. A job beside a helper
process waits no longer than jobs take, and other jobs never wait.
"""

from __future__ import annotations

import os
import resource

# How much later than its programs a worker may get a signal that is sent to all of them.
SIGNAL_SKEW = 0.25


class Programs:
    """Tells a child whether it had a program, also one that native code has started."""

    def __init__(self) -> None:
        self._faults = self._faults_of_collected()

    def ran_since_last_asked(self) -> bool:
        before, self._faults = self._faults, self._faults_of_collected()
        return self._faults != before

    @staticmethod
    def _faults_of_collected() -> int:
        """Every program has page faults, and they are added up when it is waited for."""
        return resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt

    @staticmethod
    def any_is_left() -> bool:
        """Such a helper may serve the job, or be idle like Python's resource tracker."""
        if not hasattr(os, "waitid"):  # macOS has it only from Python 3.13 on
            return False
        try:
            os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        except ChildProcessError:
            return False
        return True


class Waits:
    """Says how long a supervisor holds up such a job."""

    def __init__(self) -> None:
        # The length of recent jobs. One that is stopped is shorter.
        self._usual: float | None = None

    def after(self, seconds: float, is_brief: bool) -> float:
        """The whole wait would cripple quick jobs whose child idles, or that only had a helper."""
        usual = self._usual
        self._usual = max(seconds, 0.75 * (usual or 0))
        if usual is None or not is_brief:
            return SIGNAL_SKEW
        return min(SIGNAL_SKEW, max(seconds, usual))
