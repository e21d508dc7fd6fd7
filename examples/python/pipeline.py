"""A pipeline: finishing a job writes the next stage's job, so a crash drops or doubles nothing."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import shardline

ITEMS = 10
space = shardline.connect()


def stage(source: str, step: Callable[[int], int], sink: str) -> None:
    for job in space.jobs(source, int, limit=ITEMS):
        with job:
            job.out(sink, step(job.tuple[1]))


with ThreadPoolExecutor() as pool:
    pool.submit(stage, "number", lambda n: n * n, "square")
    pool.submit(stage, "square", lambda n: n + 1, "answer")
    space.out_many(("number", n) for n in range(ITEMS))
    print(*sorted(space.take("answer", int)[1] for _ in range(ITEMS)))

# Output: 1 2 5 10 17 26 37 50 65 82
