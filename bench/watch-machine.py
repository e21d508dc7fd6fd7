#!/usr/bin/env python3
"""Records for time-table.py what a Linux computer and its node do, until it is stopped."""

import argparse
import gzip
import json
import os
import signal
import ssl
import sys
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from http.client import HTTPException
from pathlib import Path

PROFILE_SECONDS = 10
TICKS = os.sysconf("SC_CLK_TCK")
Counters = Iterator[tuple[str, float]]


def lines(path: str) -> list[list[str]]:
    try:
        return [line.split() for line in Path(path).read_text().splitlines()]
    except OSError:  # A process may have ended, and not every kernel has every file.
        return []


def of_computer() -> Counters:
    yield "cores", os.cpu_count() or 1
    for name, ticks in zip(
        ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"],
        lines("/proc/stat")[0][1:],
        strict=False,
    ):
        yield f"cpu_{name}", int(ticks) / TICKS
    disks = [
        row for row in lines("/proc/diskstats") if Path("/sys/block", row[2], "device").exists()
    ]
    yield "disk_written", sum(int(row[9]) * 512 for row in disks)
    yield "disk_read", sum(int(row[5]) * 512 for row in disks)
    yield "disk_busy", sum(int(row[12]) / 1000 for row in disks)
    for resource in ("cpu", "io"):
        for row in lines(f"/proc/pressure/{resource}")[:1]:
            yield f"stalled_{resource}", int(row[4].removeprefix("total=")) / 1e6
    names, values = (row for row in lines("/proc/net/snmp") if row[0] == "Tcp:")
    yield "tcp_resent", int(values[names.index("RetransSegs")])
    for stat in Path("/proc").glob("[0-9]*/stat"):
        for row in lines(str(stat)):
            if row[1] == "(shardline)":
                yield f"program_cpu {row[0]}", (int(row[13]) + int(row[14])) / TICKS


def of_node(get: Callable[[str, float], bytes]) -> Counters:
    for line in get("/metrics", 2).decode().splitlines():
        name, _, value = line.rpartition(" ")
        if line.startswith(
            ("shardline_", "process_", "go_goroutines", "go_memstats_alloc_bytes_total")
        ) and float(value):
            yield name.removeprefix("shardline_"), float(value)


def profile(get: Callable[[str, float], bytes], folder: Path) -> None:
    while True:
        began = time.time()
        try:
            data = get(f"/debug/pprof/profile?seconds={PROFILE_SECONDS}", 3 * PROFILE_SECONDS)
            (folder / f"{began:.1f}.prof").write_bytes(data)
        except (OSError, HTTPException):  # The node is away.
            time.sleep(1)


def getter(addr: str, credentials: Path | None) -> Callable[[str, float], bytes]:
    scheme, headers, tls = "http", {}, None
    if credentials:
        admin = json.loads(credentials.read_text())
        scheme, headers, tls = (
            "https",
            {"Authorization": "Bearer " + admin["token"]},
            ssl.create_default_context(cadata=admin["ca"]),
        )
        tls.check_hostname = False  # The cluster's own authority signs nothing but its nodes.
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
    )

    def get(path: str, timeout: float) -> bytes:
        with opener.open(
            urllib.request.Request(f"{scheme}://{addr}{path}", headers=headers), timeout=timeout
        ) as reply:
            return bytes(reply.read())

    return get


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="where to write, one for each computer")
    parser.add_argument(
        "--node",
        help="host:port of this computer's node, whose metrics and CPU profiles are then kept too",
    )
    parser.add_argument("--credentials", type=Path, help="the cluster's admin.json")
    args = parser.parse_args()
    args.folder.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    get = getter(args.node, args.credentials) if args.node else None
    if get:
        threading.Thread(target=profile, args=(get, args.folder), daemon=True).start()
    with gzip.open(args.folder / f"{time.time():.1f}.jsonl.gz", "wt") as record:
        while True:
            sample = {"at": time.time(), **dict(of_computer())}
            try:
                sample.update(dict(of_node(get)) if get else {})
            except (OSError, HTTPException):
                sample["is_away"] = 1
            print(json.dumps(sample), file=record, flush=True)
            time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
