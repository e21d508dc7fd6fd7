"""What `space.work` costs: its start, a child's replacement, and jobs of several lengths.

It runs on one node, and checks that every job has its results. To compare two releases, run it in
turn with each one's PYTHONPATH and SHARDLINE_BIN. It needs NumPy and RDKit.
"""

import logging
import os
import statistics
import time
from collections.abc import Callable

import shardline

Function = Callable[[shardline.WorkJob], object]
STARTS = 7


def seconds(
    space: shardline.Space, function: Function, jobs: int, processes: int = 1, results: int = 1
) -> float:
    space.empty_space(space.name)
    space.out_many(("job", n) for n in range(jobs))
    began = time.perf_counter()
    space.work(function, "job", int, processes=processes, until_done=True, progress=False)
    elapsed = time.perf_counter() - began
    if space.count("result", int, int).waiting != jobs * results:
        raise SystemExit("results are missing")
    return elapsed


def writing(results: int, after: float = 0) -> Function:
    def function(job: shardline.WorkJob) -> None:
        if after:
            time.sleep(after)
        for pose in range(results):
            job.out("result", job.tuple[1], pose)

    return function


def crash_now_and_then(job: shardline.WorkJob) -> None:
    if job.tuple[1] % 10 == 0 and not job.failures:
        os._exit(1)
    job.out("result", job.tuple[1], 0)


def weigh(job: shardline.WorkJob) -> None:
    job.out("result", job.tuple[1], count_atoms())


def count_atoms() -> int:
    import numpy
    from rdkit import Chem

    return int(numpy.sum(Chem.MolFromSmiles("CCO").GetNumAtoms()))


def main() -> None:
    def start(name: str, function: Function, processes: int) -> None:
        runs = [seconds(space, function, processes, processes) for _ in range(STARTS)]
        print(f"{name}, ms: {1000 * statistics.median(runs):.0f}")

    def rate(name: str, jobs: int, processes: int = 1, results: int = 1, length: float = 0) -> None:
        elapsed = seconds(space, writing(results, length), jobs, processes, results)
        print(f"{name}, jobs/s: {jobs / elapsed:.1f}")

    logging.disable()
    with shardline.local() as space:
        start("One job", writing(1), 1)
        start("One job each for 8 processes", writing(1), 8)
        rate("Empty jobs", 150_000)
        rate("Empty jobs, 3 processes", 200_000, processes=3)
        rate("22 results a job", 80_000, results=22)
        rate("Jobs of 1 ms", 4000, length=0.001)
        rate("Jobs of 250 ms, 8 processes", 240, processes=8, length=0.25)
        print(f"1,000 jobs with 100 crashes, s: {seconds(space, crash_now_and_then, 1000):.1f}")
        count_atoms()
        start("One job with NumPy and RDKit", weigh, 1)


if __name__ == "__main__":
    main()
