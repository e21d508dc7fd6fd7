"""A week's peak of a large screen, on real machines. README.md gives the steps."""

from __future__ import annotations

import argparse
import functools
import sys
from pathlib import Path

import campaign
import checker
import collector
import figures
import workers

import shardline


def span(text: str) -> tuple[float, float]:
    first, last = text.split(":")
    return float(first), float(last)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="rehearsal", description=__doc__)
    parser.add_argument("--addr", help="nodes, separated by commas")
    parser.add_argument("--credentials", help="a connection file")
    parser.add_argument("--space", default="default", help="must hold nothing but the jobs")
    commands = parser.add_subparsers(dest="command", required=True)

    jobs = commands.add_parser("jobs", help="print the job file")
    work = commands.add_parser("work", help="run one machine's workers, once the run starts")
    collect = commands.add_parser("collect", help="take the results, once the run starts")
    start = commands.add_parser("start", help="start the run")
    report = commands.add_parser("report", help="print the figures of a run that has ended")
    check = commands.add_parser("check", help="check every job of a run that has ended")

    for command in (jobs, check):
        command.add_argument("--jobs", type=int, required=True, help="rows in the job file")
    for command in (collect, check):
        command.add_argument("--results", type=Path, required=True, help="the collector's file")
        command.add_argument("--machines", type=int, required=True, help="machines that work")
    work.add_argument("--machine", type=int, required=True, help="its number, from 0")
    work.add_argument("--workers", type=int, default=25, help="the same on every machine")
    work.add_argument("--dir", type=Path, required=True, help="a new folder for records")
    work.add_argument("--job-time", type=float, default=1.3, help="mean seconds for a job")
    work.add_argument("--kill-at", type=float, help="the second at which a tenth are killed")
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
    match args.command:
        case "jobs":
            campaign.write_jobs(sys.stdout.buffer, args.jobs)
        case "work":
            workers.launch(
                connect, args.machine, args.workers, args.dir, args.job_time, args.kill_at
            )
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
            settings = {name: getattr(args, name) for name in ("addr", "credentials", "space")}
            flags = [f"--{name}={value}" for name, value in settings.items() if value]
            audit.check(args.results, args.machines, flags)
            print("PASS" if audit.passed else "FAIL")
            sys.exit(0 if audit.passed else 1)


main()
