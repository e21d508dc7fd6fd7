"""How many jobs to claim ahead, by "Working ahead" in docs/workers.md.

It sends nothing and reads no clock.
"""

from __future__ import annotations

import math
from collections import deque

_RECENT_JOBS = 16
_BASE_HORIZON, _LONGEST_HORIZON = 0.02, 0.5
_LATENCY_PERIOD = 10.0
_LEAST_WINDOW, _MOST_WINDOW = 16, 2048
_MOST_BYTES = 8 << 20
_LONGEST_GAP = 10.0
# How many gaps a job may stay unstarted, and how many may pass before the loop counts as stuck.
_HOLD_GAPS, _STUCK_GAPS = 4, 8
_LEAST_HOLD, _MOST_HOLD = 0.1, 0.8
# A long job's successor is claimed this long before the shortest recent job would end.
_LEAD_SECONDS = 0.5
# The shortest of fewer jobs than this says little about the next, and counts only in part.
_TRUSTED_JOBS = 8


class Depth:
    def __init__(self, processes: int, most: float) -> None:
        self._processes, self._most = processes, most
        # Of several processes, two often end within one round trip.
        self._reserve = min(processes, 2)
        self._lengths: deque[float] = deque(maxlen=_RECENT_JOBS)
        self._mean_seconds = self._mean_bytes = 0.0
        # The lowest latency in this period and in the one before.
        self._lowest, self._earlier_lowest, self._period_began = math.inf, math.inf, -math.inf
        self._window = _LEAST_WINDOW
        self._paused_until = -math.inf

    def note_finish(self, seconds: float, size: int) -> None:
        self._lengths.append(seconds)
        recent = len(self._lengths)
        self._mean_seconds += (seconds - self._mean_seconds) / recent
        self._mean_bytes += (size - self._mean_bytes) / recent

    def note_finish_latency(self, latency: float, now: float) -> None:
        if now - self._period_began > _LATENCY_PERIOD:
            self._lowest, self._earlier_lowest, self._period_began = latency, self._lowest, now
        self._lowest = min(self._lowest, latency)

    def note_grant(self, latency: float, granted: int) -> None:
        if latency <= self.horizon:
            self._window = min(_MOST_WINDOW, self._window + granted)
        else:
            self._window = max(_LEAST_WINDOW, self._window - (granted + 1) // 2)

    def note_nothing_granted(self, now: float) -> None:
        self._paused_until = now + max(_HOLD_GAPS * self.gap, self.horizon)

    @property
    def gap(self) -> float:
        """The mean time from one job's start to the next one's."""
        return self._mean_seconds / self._processes

    @property
    def horizon(self) -> float:
        """How much running time the unstarted jobs should cover."""
        lowest = min(self._lowest, self._earlier_lowest)
        return min(_LONGEST_HORIZON, _BASE_HORIZON + (0 if lowest == math.inf else 2 * lowest))

    @property
    def hold_limit(self) -> float:
        """How long a job may stay unstarted."""
        return min(_MOST_HOLD, self._lasting(_HOLD_GAPS * self._reserve))

    @property
    def has_long_jobs(self) -> bool:
        return self._earliest_end > _LEAD_SECONDS

    def is_successor_due(self, oldest_job_began: float, now: float) -> bool:
        return now >= oldest_job_began + self._earliest_end - _LEAD_SECONDS

    def target(self, last_start: float, now: float) -> int:
        """Return how many unstarted jobs to hold or have asked for."""
        is_stuck = now - last_start > self._lasting(_STUCK_GAPS)
        if not self._lengths or self.gap > _LONGEST_GAP or now < self._paused_until or is_stuck:
            return 0
        in_time = math.ceil(self.horizon / max(self.gap, 1e-9)) + self._reserve - 1
        in_bytes = _MOST_BYTES // max(self._mean_bytes, 1)
        return int(min(in_time, self._window, in_bytes, self._most))

    @property
    def _earliest_end(self) -> float:
        return min(self._lengths, default=0) * min(1, len(self._lengths) / _TRUSTED_JOBS)

    def _lasting(self, gaps: int) -> float:
        return max(gaps * self.gap, _LEAST_HOLD + self.horizon)
