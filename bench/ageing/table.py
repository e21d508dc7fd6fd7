"""Prints the samples of an ageing run: table.py FOLDER [MINUTES A ROW]."""

import json
import sys
from collections.abc import Callable
from itertools import groupby, pairwise
from pathlib import Path
from statistics import mean
from typing import Any

Samples = list[dict[Any, Any]]
NODES = ("node0", "node1", "node2")


def of_nodes(samples: Samples, figure: str) -> list[float]:
    return [s[node][figure] for s in samples for node in NODES if node in s]


def growth(samples: Samples, figure: str) -> float:
    """Adds up how much the nodes' counter has risen, but for the moments of their restarts."""
    return float(
        sum(
            after[node][figure] - before[node][figure]
            for before, after in pairwise(samples)
            for node in NODES
            if node in before and node in after and before[node]["pid"] == after[node]["pid"]
        )
    )


def count_jobs(samples: Samples, bag: str) -> None:
    """Notes a bag's finished jobs in each sample, unless a moving leader has upset the count."""
    name = f'shardline_bag_done{{bag="(\\"{bag}\\", ?int)",space="default"}}'
    done = [sum(sample.get(node, {}).get(name, 0) for node in NODES) for sample in samples]
    for i in range(1, len(samples) - 1):
        if done[i - 1] < done[i] < done[i + 1]:
            samples[i]["done", bag] = done[i]


def rate(samples: Samples, bag: str) -> float:
    first, *_, last = (s for s in samples if ("done", bag) in s)
    return float((last["done", bag] - first["done", bag]) / (last["s"] - first["s"]))


def mean_and_most(values: list[float]) -> str:
    return f"{mean(values):,.0f} ({max(values):,.0f})"


def per_node(figure: str, unit: float = 1) -> Callable[[Samples], str]:
    return lambda samples: mean_and_most([v / unit for v in of_nodes(samples, figure)])


COLUMNS: dict[str, Callable[[Samples], str]] = {
    "Quick jobs/s": lambda s: f"{rate(s, 'quick'):,.0f}",
    "Saving jobs/min": lambda s: f"{60 * (rate(s, 'saving') + rate(s, 'script')):,.0f}",
    "Nodes' cores": lambda s: f"{growth(s, 'cpu_s') / (s[-1]['s'] - s[0]['s']):.2f}",
    "Resident MB": per_node("rss_mb"),
    "Heap MB": per_node("go_memstats_heap_alloc_bytes", 1e6),
    "Disk MB": per_node("disk_mb"),
    "Open files": per_node("files"),
    "Goroutines": per_node("go_goroutines"),
    "Backups MB": lambda s: mean_and_most([each["backup_mb"] for each in s]),
}


def main() -> None:
    lines = Path(sys.argv[1], "samples.jsonl").read_text().splitlines()
    run = [json.loads(line) for line in lines]
    for bag in ("quick", "saving", "script"):
        count_jobs(run, bag)
    minutes = int(sys.argv[2]) if len(sys.argv) > 2 else 10
    print("| Minutes |", " | ".join(COLUMNS), "|")
    print("|---|" + "--:|" * len(COLUMNS))
    for row, group in groupby(run, lambda s: int(s["s"] / 60 / minutes)):
        if len(samples := list(group)) > 8:
            cells = " | ".join(column(samples) for column in COLUMNS.values())
            print(f"| {row * minutes}-{(row + 1) * minutes} | {cells} |")


if __name__ == "__main__":
    main()
