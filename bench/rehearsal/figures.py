"""Rates, latencies and time lost, from the workers' records."""

from __future__ import annotations

import campaign
import numpy as np
from checker import Array
from records import Kind

_UNTIMED = (Kind.STORED, Kind.WRONG, Kind.KILLED)
_MAIN = (Kind.CLAIM, Kind.NEXT, Kind.READ, Kind.FINISH)
_STEP = 10


def report(log: Array, duration: float, faults: list[tuple[float, float]]) -> None:
    """A request belongs to a fault if it began in that fault's span of seconds."""
    alive = np.zeros(log["worker"].max() + 1)
    np.maximum.at(alive, log["worker"], (log["at"] + log["wait"]).astype(float))
    finishes = log[np.isin(log["kind"], (Kind.FINISH, Kind.STORED))]
    log = log[~np.isin(log["kind"], _UNTIMED)]
    finished_at = finishes["at"] + finishes["wait"]
    rate = np.sum(finished_at < duration) / duration
    print(f"{rate:.0f} jobs/s, {rate * campaign.OPERATIONS_PER_JOB:.0f} tuple operations/s")
    lost = 100 * np.bincount(log["kind"], log["wait"]) / alive.sum()
    shares = (f"{Kind(kind).name.lower()} {lost[kind]:.3f}" for kind in np.flatnonzero(lost))
    print(f"worker time lost: {lost.sum():.3f}% ({', '.join(shares)})")
    print(f"longest wait: {log['wait'].max():.3f} s")

    calm = np.ones(len(log), bool)
    spans = {"the whole run": calm.copy()}
    for first, last in faults:
        during = (log["at"] >= first) & (log["at"] < last)
        spans[f"seconds {first:.1f} to {last:.1f}"] = during
        calm &= ~during
    if faults:
        spans["outside the faults"] = calm
    for name, chosen in spans.items():
        _print_latencies(name, log[chosen])
    _print_timeline(log[np.isin(log["kind"], _MAIN)], finished_at, duration)


def _print_latencies(title: str, log: Array) -> None:
    print(f"\n{title:24}   count   p50 ms   p99 ms p99.9 ms   max ms  over 1 s")
    for kind in np.unique(log["kind"]):
        waits = log["wait"][log["kind"] == kind]
        cells = "".join(f"{1000 * w:9.1f}" for w in np.percentile(waits, (50, 99, 99.9, 100)))
        print(f"{Kind(kind).name.lower():22}{len(waits):10}{cells}{np.sum(waits > 1):10}")


def _print_timeline(log: Array, finished_at: Array, duration: float) -> None:
    print("\nsecond   jobs/s   p99 ms   max ms   (claims, reads and finishes)")
    for first in range(0, int(duration), _STEP):
        rate = np.sum((finished_at >= first) & (finished_at < first + _STEP)) / _STEP
        waits = log["wait"][(log["at"] >= first) & (log["at"] < first + _STEP)]
        p99, longest = np.percentile(waits, (99, 100)) if len(waits) else (np.nan, np.nan)
        print(f"{first:6}{rate:9.0f}{1000 * p99:9.1f}{1000 * longest:9.1f}")
