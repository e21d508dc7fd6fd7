"""A week's peak of a large screen, on real machines. README.md gives the steps."""

from __future__ import annotations

import argparse
import functools
import math
import os
import sys
from pathlib import Path

import campaign
import checker
import collector
import figures
import steering
import workers

import shardline


def span(text: str) -> tuple[float, float]:
    first, last = text.split(":")
    return float(first), float(last)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="rehearsal", description=__doc__)
    parser.add_argument("--addr", help="nodes, separated by commas")
    parser.add_argument(
        "--credentials", default=os.getenv("SHARDLINE_CREDENTIALS"), help="a connection file"
    )
    parser.add_argument("--space", default="default", help="must hold nothing but the jobs")
    commands = parser.add_subparsers(dest="command", required=True)

    jobs = commands.add_parser("jobs", help="print the job file")
    work = commands.add_parser("work", help="run one machine's workers, once the run starts")
    collect = commands.add_parser("collect", help="take the results, once the run starts")
    steer = commands.add_parser("steer", help="watch the dashboard and add jobs during the run")
    start = commands.add_parser("start", help="start the run")
    report = commands.add_parser("report", help="print the figures of a run that has ended")
    check = commands.add_parser("check", help="check every job of a run that has ended")

    for command in (jobs, check):
        command.add_argument("--jobs", type=int, required=True, help="how many")
    jobs.add_argument("--first", type=int, default=0, help="the first job's number")
    check.add_argument("--urgent", type=int, default=0, help="how many of the last were urgent")
    for command in (collect, check):
        command.add_argument("--results", type=Path, required=True, help="the collector's file")
    for command in (work, collect, check):
        command.add_argument("--machines", type=int, required=True, help="machines that work")
    work.add_argument("--machine", type=int, required=True, help="its number, from 0")
    work.add_argument("--workers", type=int, default=6000, help="on all machines together")
    work.add_argument("--dir", type=Path, required=True, help="a new folder for records")
    work.add_argument("--job-time", type=float, default=1.25, help="mean seconds for a job")
    work.add_argument("--kill-at", type=float, default=math.inf, help="when a tenth are killed")
    work.add_argument("--break-at", type=float, default=math.inf, help="when the program breaks")
    steer.add_argument("--dashboard", required=True, metavar="URL", help="a node's")
    steer.add_argument("--bulk", type=Path, required=True, help="a file of more jobs")
    steer.add_argument("--bulk-at", type=float, default=120, help="when it is loaded")
    steer.add_argument("--urgent", type=Path, required=True, help="a file of urgent jobs")
    steer.add_argument("--urgent-at", type=float, default=420, help="when it is loaded")
    collect.add_argument("--grace", type=float, default=90, help="seconds to wait for machines")
    start.add_argument("--duration", type=float, default=600, help="seconds")
    report.add_argument(
        "--fault",
        type=span,
        action="append",
        default=[],
        metavar="FROM:TO",
        help="seconds of the run, or Unix times",
    )
    return parser.parse_args()


def main() -> None:
    args = parse_arguments()
    connect = functools.partial(
        shardline.connect, args.addr, credentials=args.credentials, space=args.space
    )
    settings = {name: getattr(args, name) for name in ("addr", "credentials", "space")}
    flags = [f"--{name}={value}" for name, value in settings.items() if value]
    match args.command:
        case "jobs":
            campaign.write_jobs(sys.stdout.buffer, range(args.first, args.first + args.jobs))
        case "work":
            numbers = workers.share(args.machine, args.machines, args.workers)
            plan = workers.Plan(args.dir, args.job_time, args.break_at, args.kill_at)
            workers.launch(connect, args.machine, numbers, plan)
        case "steer":
            loads = [
                steering.Load(args.bulk, args.bulk_at, 0),
                steering.Load(args.urgent, args.urgent_at, campaign.URGENT_PRIORITY),
            ]
            dashboard = steering.Dashboard(args.dashboard, Path(args.credentials))
            steering.steer(campaign.wait_for_schedule(connect()), dashboard, loads, flags)
        case "collect":
            collector.collect(connect(), args.results, args.machines, args.grace)
        case "start":
            print(campaign.begin(connect(), args.duration))
        case "report":
            space = connect()
            schedule = campaign.wait_for_schedule(space)
            faults = [(schedule.second(first), schedule.second(last)) for first, last in args.fault]
            figures.report(checker.fetch_records(space), schedule.duration, faults)
        case "check":
            space = connect()
            audit = checker.Checker(space, checker.fetch_records(space), args.jobs)
            audit.check(args.results, args.machines, args.urgent, flags)
            print("PASS" if audit.passed else "FAIL")
            sys.exit(0 if audit.passed else 1)


main()
