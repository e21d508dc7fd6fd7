"""Rates, latencies and time lost, from the workers' records."""

from __future__ import annotations

import campaign
import numpy as np
from checker import Array
from records import STARTS, Kind

_STARTING = (Kind.CONNECT, Kind.FIRST)
_CHORES = (Kind.COUNTER_TAKE, Kind.COUNTER_PUT, Kind.NOTE_OUT, Kind.OPEN_TAKE, Kind.OPEN_PROBE)
_WAITS = (*_STARTING, Kind.NEXT, *_CHORES)
_LONG_WAIT = 0.6
_STEP = 10


def report(log: Array, duration: float, faults: list[tuple[float, float]]) -> None:
    """A request belongs to a fault if it began in that fault's span of seconds."""
    # A worker counts as alive until its last finish, so not while its program is broken.
    finishes = log[log["kind"] == Kind.STORED]
    finished_at = finishes["at"]
    alive = np.zeros(log["worker"].max() + 1)
    np.maximum.at(alive, finishes["worker"], finished_at.astype(float))
    _print_urgent(log)
    log = log[np.isin(log["kind"], _WAITS)]
    rate = np.sum(finished_at < duration) / duration
    print(f"{rate:.0f} jobs/s, {rate * campaign.OPERATIONS_PER_JOB:.0f} tuple operations/s")
    lost = 100 * np.bincount(log["kind"], log["wait"]) / alive.sum()
    shares = (f"{Kind(kind).name.lower()} {lost[kind]:.3f}" for kind in np.flatnonzero(lost))
    print(f"worker time lost: {lost.sum():.3f}% ({', '.join(shares)})")
    for name, kinds in ("to start", _STARTING), ("between jobs", Kind.NEXT), ("in a job", _CHORES):
        print(f"longest wait {name}: {log['wait'][np.isin(log['kind'], kinds)].max():.3f} s")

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
    _print_timeline(log, finished_at, duration)


def _print_urgent(log: Array) -> None:
    """Only each job's first start counts, since a killed worker's jobs wait for their lease."""
    runs = np.sort(log[log["kind"] == Kind.URGENT], order="at")
    if len(runs) == 0:
        return
    _, firsts = np.unique(runs["value"], return_index=True)
    first, last = runs["at"][firsts.min()], runs["at"][firsts.max()]
    starts = log[np.isin(log["kind"], STARTS)]
    began = starts["at"] + starts["wait"]
    meanwhile = np.sum((began >= first) & (began <= last))
    print(f"{len(firsts)} urgent jobs began from second {first:.2f} to {last:.2f}", end=", ")
    print(f"among {meanwhile} starts in all")


def _print_latencies(title: str, log: Array) -> None:
    print(f"\n{title:24}   count   p50 ms   p99 ms p99.9 ms   max ms  over {_LONG_WAIT} s")
    for kind in np.unique(log["kind"]):
        waits = log["wait"][log["kind"] == kind]
        cells = "".join(f"{1000 * w:9.1f}" for w in np.percentile(waits, (50, 99, 99.9, 100)))
        print(f"{Kind(kind).name.lower():22}{len(waits):10}{cells}{np.sum(waits > _LONG_WAIT):12}")


def _print_timeline(log: Array, finished_at: Array, duration: float) -> None:
    print("\nsecond   jobs/s   p99 ms   max ms   seconds lost")
    for first in range(0, int(duration), _STEP):
        rate = np.sum((finished_at >= first) & (finished_at < first + _STEP)) / _STEP
        waits = log["wait"][(log["at"] >= first) & (log["at"] < first + _STEP)]
        p99, longest = np.percentile(waits, (99, 100)) if len(waits) else (np.nan, np.nan)
        print(f"{first:6}{rate:9.0f}{1000 * p99:9.1f}{1000 * longest:9.1f}{waits.sum():15.1f}")
