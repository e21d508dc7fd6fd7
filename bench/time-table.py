#!/usr/bin/env python3
"""Prints where a fleet's time went, as Markdown.

FOLDER has a folder from watch-machine.py for each computer. The owner's also has report.json,
which is the output of `shardline bench fleet --json`. Profiles are read with `go tool pprof`.
"""

import argparse
import gzip
import json
import re
import subprocess
from collections import defaultdict
from collections.abc import Iterable, Sequence
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import Any

PROFILE_SECONDS = 10
SHARES = ("computing", "saving", "connecting", "first_job", "next_job", "no_job")
# A sample of a profile belongs to the first of these that its stack matches, or else to computing.
ACTIVITIES = {
    "garbage": r"runtime\.(gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge)",
    "disk": r"cockroachdb/pebble|os\.\(\*File\)|sys/durable|[Ff](data)?sync|[Pp]write",
    "sending": r"crypto/tls|^net\.|[Ss]yscall6?$",
    "scheduling": r"runtime\.(schedule|mcall|sysmon)$",
}
Report = dict[str, Any]
# Rise says how much each counter rose, which is 0 for an unknown one.
Rise = defaultdict[str, float]


class Computer:
    def __init__(self, folder: Path, start: float) -> None:
        self.name, self.samples = folder.name, []
        self.profiles = {float(p.stem) - start: p for p in folder.glob("*.prof")}
        for path in sorted(folder.glob("*.jsonl.gz")):
            with gzip.open(path) as record, suppress(EOFError):  # Its writer may have been killed.
                for line in record:
                    sample = json.loads(line)
                    self.samples.append({**sample, "at": sample["at"] - start})
        self.is_node = any("ready" in sample for sample in self.samples)
        self.is_owner = (folder / "report.json").exists()

    def rise(self, start: float, end: float) -> Rise:
        """Returns how much each counter rose. A counter that was reset adds nothing."""
        total: Rise = defaultdict(float)
        samples = [s for s in self.samples if "is_away" not in s]
        for a, b in pairwise(samples):
            share = (min(b["at"], end) - max(a["at"], start)) / (b["at"] - a["at"])
            for key in b if share > 0 else ():
                total[key.split()[0]] += share * max(b[key] - a.get(key, 0), 0)
        return total

    def most(self, key: str, start: float, end: float) -> float:
        return max((s.get(key, 0) for s in self.samples if start <= s["at"] <= end), default=0)


def table(heads: str, rows: Iterable[Sequence[object]]) -> None:
    def cell(x: object) -> str:
        if isinstance(x, float):
            return f"{x:,.{0 if abs(x) >= 100 else 1 if abs(x) >= 10 else 2}f}"
        return f"{x:,}" if isinstance(x, int) else str(x)

    print(f"\n| {heads} |\n|---|" + "--:|" * heads.count("|"))
    for row in rows:
        print("| " + " | ".join(map(cell, row)) + " |")


def ratio(part: float, whole: float, scale: float = 1) -> float:
    return scale * part / whole if whole else 0.0


def total_of(rises: list[Rise]) -> Rise:
    total: Rise = defaultdict(float)
    for rise in rises:
        for key, value in rise.items():
            total[key] += value
    return total


def processors(computers: list[Computer], start: float, end: float) -> list[float]:
    """Returns percentages: in the program, in all else, stolen, awaiting a disk, and idle."""
    r = total_of([c.rise(start, end) for c in computers])
    whole = sum(seconds for key, seconds in r.items() if key.startswith("cpu_"))
    parts = [r["program_cpu"], r["cpu_steal"], r["cpu_iowait"], r["cpu_idle"]]
    parts.insert(1, max(whole - sum(parts), 0))
    return [ratio(part, whole, 100) for part in parts]


def activities(nodes: list[Computer], start: float, end: float) -> list[float]:
    """Returns percentages of the profiles that lie mostly in this time, or cover its middle."""
    half = PROFILE_SECONDS / 2
    middle, reach = (start + end) / 2, max((end - start) / 2, half)
    paths = [p for n in nodes for at, p in n.profiles.items() if abs(at + half - middle) <= reach]
    spent = dict.fromkeys(["computing", *ACTIVITIES], 0.0)
    if paths:
        command = [
            "go",
            "tool",
            "pprof",
            "-traces",
            "-unit=ms",
            "-symbolize=none",
            *map(str, paths),
        ]
        text = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        for trace in re.split(r"-+\+-+\n", text)[1:]:
            if found := re.search(r"([\d.]+)ms +(.*)", trace, re.S):
                stack = "\n".join(line.split()[0] for line in found[2].strip().splitlines())
                matches = (a for a, mark in ACTIVITIES.items() if re.search(mark, stack, re.M))
                spent[next(matches, "computing")] += float(found[1])
    return [ratio(ms, sum(spent.values()), 100) for ms in spent.values()]


def servers(nodes: list[Computer], start: float, end: float) -> list[float]:
    rises = [n.rise(start, end) for n in nodes]
    r, seconds = total_of(rises), end - start
    return [
        r["process_cpu_seconds_total"] / seconds,
        max(ratio(x["turn_duration_seconds_sum"], x["at"], 100) for x in rises),
        max(ratio(x["stalled_io"], x["at"], 100) for x in rises),
        r["disk_written"] / 1e6 / seconds,
        r["peer_sent_bytes_total"] / 1e6 / seconds,
        r["log_syncs_total"] / seconds,
        r["commands_total"] / seconds,
        max(n.most("process_resident_memory_bytes", start, end + 1) for n in nodes) / 2**20,
    ]


SERVERS = (
    "Server cores | Busiest loop, % | Most stalled on disk, % | Disks, MB/s | To peers, MB/s | "
    "Syncs/s | Commands/s | Largest node, MiB"
)


def requests(nodes: list[Computer], start: float, end: float) -> list[tuple[Any, ...]]:
    """Returns each operation's rate and mean, and the buckets of its median and p99."""
    r, rows = total_of([n.rise(start, end) for n in nodes]), []
    for key, count in sorted(r.items(), key=lambda item: -item[1]):
        if count and (found := re.fullmatch(r'request_duration_seconds_count\{op="(\w+)"\}', key)):
            prefix = f'request_duration_seconds_bucket{{op="{found[1]}",le="'
            buckets = {float(k[len(prefix) : -2]): n for k, n in r.items() if k.startswith(prefix)}
            bounds = [
                1000 * min(b for b, n in buckets.items() if n >= q * count) for q in (0.5, 0.99)
            ]
            mean = ratio(r[key.replace("_count", "_sum")], count, 1000)
            rows.append((found[1], count / (end - start), mean, *bounds))
    return rows


def print_phases(report: Report, nodes: list[Computer], sites: list[Computer]) -> None:
    phases = report["phases"]
    table(
        "Phase | Half, s | 90%, s | Last, s | Long tail, s | Slots: computing, % | Saving | "
        "Connecting | Awaiting a first job | Awaiting the next | With none to come",
        (
            [
                p["phase"],
                *(
                    float(x)
                    for x in (p["half_s"], p["p90_s"], p["last_s"], p["last_s"] - p["p90_s"])
                ),
            ]
            + [float(p[f"{share}_percent"]) for share in SHARES]
            for p in phases
        ),
    )
    spans = [(p["phase"], p["from_s"], p["to_s"]) for p in phases if p["to_s"] > p["from_s"]]
    table(
        "Phase | Servers: in the program, % | Kernel and others | Stolen | Awaiting a disk | "
        "Idle | Of the program: computing, % | Garbage | Disk | Sending | Scheduling | "
        "Sites idle, %",
        (
            [name, *processors(nodes, *s), *activities(nodes, *s), processors(sites, *s)[-1]]
            for name, *s in spans
        ),
    )
    table(f"Phase | {SERVERS}", ([name, *servers(nodes, *span)] for name, *span in spans))
    table(
        "Phase and request | A second | Mean, ms | Median under, ms | p99 under, ms",
        ([f"{name}: {op}", *rest] for name, *s in spans for op, *rest in requests(nodes, *s)[:4]),
    )
    print()
    for p in phases:
        print(f"- Last in {p['phase']}: {p['last']}.")
        print(f"  The last 1%: {p['last_percent']}. All: {p['all']}.")


def print_timeline(report: Report, nodes: list[Computer], sites: list[Computer]) -> None:
    rows = []
    starts = [line["from_s"] for line in report["timeline"]]
    for line, span in zip(report["timeline"], pairwise([*starts, starts[-1] + 1]), strict=True):
        common = ", ".join(
            f"{op} {rate:.0f} ({mean:.0f} ms)" for op, rate, mean, *_ in requests(nodes, *span)[:3]
        )
        least_idle = [
            min(processors([c], *span)[-1] for c in group if c.rise(*span))
            for group in (nodes, sites)
            if any(c.rise(*span) for c in group)
        ]
        rows.append(
            [
                line["from_s"],
                line["paid_slots"],
                line["jobs_per_s"],
                float(line["idle_percent"]),
                float(line["overrun_percent"]),
                line["max_wait_ms"],
                *servers(nodes, *span),
                *least_idle,
                common,
            ]
        )
    table(
        f"From, s | Slots | Jobs/s | Idle, % | Overrun, % | Longest wait, ms | {SERVERS} | "
        "Least idle server, % | Least idle site, % | Requests a second",
        rows,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    folder = parser.parse_args().folder
    report = json.loads(next(folder.glob("*/report.json")).read_text())
    computers = [
        Computer(f, report["start_unix_s"]) for f in sorted(folder.iterdir()) if f.is_dir()
    ]
    nodes = [c for c in computers if c.is_node]
    sites = [c for c in computers if not c.is_node and not c.is_owner] or computers
    table("Figure | Value", ([k, v] for k, v in report.items() if not isinstance(v, list)))
    table(
        "Wait of a worker | Count | Median, ms | p90 | p99 | Longest",
        (
            [w["wait"], w["count"], *(float(w[f"{k}_ms"]) for k in ("p50", "p90", "p99", "max"))]
            for w in report["waits"] or ()
        ),
    )
    if report.get("phases"):
        print_phases(report, nodes, sites)
    print_timeline(report, nodes, sites)


if __name__ == "__main__":
    main()
