"""The rate of one worker with very short jobs, and of `shardline work` beside xargs.

It starts three nodes, and checks every job's results. To compare two releases, run it in turn with
each one's PYTHONPATH and SHARDLINE_BIN. It is for Linux.
"""

import argparse
import os
import resource
import statistics
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import shardline

JOB, POSES = ("job", int, str), 22
SCRIPT = ["sh", "-c", """sleep 0.25; echo "('result', $1, 0, 0.5)" """]


def dock(job: Any) -> None:
    job.out_many([("result", job.tuple[1], pose, pose / 7) for pose in range(POSES)])


def dock_singly(job: Any) -> None:
    for pose in range(POSES):
        job.out("result", job.tuple[1], pose, pose / 7)


def dock_batch(jobs: Any) -> None:
    numbers = jobs.column(1)
    for pose in range(POSES):
        jobs.out_columns("result", numbers, [pose] * len(jobs), [pose / 7] * len(jobs))


def rate(space: shardline.Space, jobs: int, poses: int, work: Callable[[], object]) -> float:
    space.empty_space(space.name)
    space.out_many(("job", number, "CCO") for number in range(jobs))
    began = time.perf_counter()
    work()
    elapsed = time.perf_counter() - began
    last = sorted(result[1] for result in space.scan("result", int, poses - 1, float))
    if last != list(range(jobs)) or space.count("result", int, int, float).waiting != jobs * poses:
        raise SystemExit("the results are wrong")
    return jobs / elapsed


def children_seconds() -> float:
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def in_python(space: shardline.Space, function: Any, jobs: int, **options: Any) -> str:
    work = partial(space.work, function, *JOB, until_done=True, progress=False, **options)
    before, jobs_a_second = children_seconds(), rate(space, jobs, POSES, work)
    return f"{jobs_a_second:,.0f} jobs/s, {(children_seconds() - before) / jobs * 1e6:.1f} µs a job"


def start(space: shardline.Space) -> str:
    work = partial(space.work, dock, *JOB, until_done=True, progress=False)
    return f"{1000 / statistics.median(rate(space, 1, POSES, work) for _ in range(7)):.0f} ms"


def scripts(space: shardline.Space, jobs: int) -> str:
    command = [os.environ["SHARDLINE_BIN"], "work", '("job", ?int, ?string)', "-j8", "--until-done"]
    command += [f"--addr={space.status()['nodes'][0]['addr']}", "--", *SCRIPT]
    run = partial(subprocess.run, check=True, stdout=subprocess.DEVNULL)

    def xargs() -> float:
        began = time.perf_counter()
        run(["xargs", "-P8", "-n1", *SCRIPT, "job"], input=b"1\n" * jobs)
        return jobs / (time.perf_counter() - began)

    with ThreadPoolExecutor() as pool:  # The scripts only sleep, so both can run at once.
        theirs = pool.submit(xargs)
        ours = rate(space, jobs, 1, partial(run, command))
    return f"{ours:.2f} jobs/s, and xargs {theirs.result():.2f}"


def main() -> None:
    rows: dict[str, Callable[[shardline.Space], str]] = {
        "start": start,
        "short": partial(in_python, function=dock, jobs=30_000, processes=4),
        "four": partial(in_python, function=dock, jobs=200_000, processes=4),
        "one": partial(in_python, function=dock, jobs=60_000),
        "singly": partial(in_python, function=dock_singly, jobs=200_000, processes=4),
        "batches": partial(in_python, function=dock_batch, jobs=200_000, processes=4, batch=1000),
        "recorded": partial(in_python, function=dock, jobs=20_000, processes=4, record=True),
        "few-scripts": partial(scripts, jobs=48),
        "scripts": partial(scripts, jobs=960),
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="+", choices=rows)
    parser.add_argument("--cores", type=int, help="this many for the nodes, and for the worker")
    options, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[: options.cores])
    with shardline.local(nodes=3, shards=64) as space:
        os.sched_setaffinity(0, cores[options.cores :][: options.cores])
        for name in options.rows:
            print(f"{name}: {rows[name](space)}", flush=True)


if __name__ == "__main__":
    main()
