"""Prints a report of `bench fleet` as one short line, for whole-bill.sh."""

import json
import sys
from pathlib import Path

FIGURES = {
    "ok": "verified",
    "done": "complete",
    "lost": "lost_percent",
    "gap": "reported_gap_points",
    "s/slot": "lost_s_per_slot",
    "s": "seconds",
    "end": "end_s",
    "job": "longest_job_s",
    "exit": "last_exit_s",
    "cores": "server_cores",
    "us": "server_us_per_job",
    "jobs": "jobs",
    "saves": "saves",
    "el": "unplanned_elections",
    "errs": "worker_errors",
    "parked": "parked_jobs",
    "mib": "largest_node_mib",
}


def short(value: object) -> str:
    return f"{round(value, 2):g}" if isinstance(value, float) else str(value)


def causes(shares: dict[str, float]) -> str:
    return ",".join(
        f"{cause[:4]}{short(share)}" for cause, share in shares.items() if abs(share) >= 0.005
    )


label, stem = sys.argv[1:]
try:
    report = json.loads(Path(stem + ".json").read_text())
except ValueError:
    print(label, "no report:", Path(stem + ".log").read_text()[-200:])
    sys.exit()
words = [label] + [f"{name}={short(report[key])}" for name, key in FIGURES.items() if key in report]
words += [
    f"[{causes(report[key])}]"
    for key in ("lost_by_cause", "reported_lost_by_cause")
    if key in report
]
if not report["verified"]:
    words.append(report["error"][:150])
print(" ".join(words))
