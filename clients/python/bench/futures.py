"""Times futures from one client, in Shardline or in Ray, which this needs installed.

python futures.py shardline|ray [PROCESSES]
"""

import os
import statistics
import sys
import time
from collections.abc import Callable
from typing import Any

import local_ray

import shardline


def square(x: int) -> int:
    return x * x


def measure(submit: Callable[[int], Any], results: Callable[[list[Any]], list[int]]) -> None:
    def run(count: int) -> float:
        began = time.perf_counter()
        found = results([submit(n) for n in range(count)])
        took = time.perf_counter() - began
        assert found == [n * n for n in range(count)]
        return took

    run(2000)
    time.sleep(1)
    rate = 30_000 / run(30_000)
    trip = statistics.median(run(1) for _ in range(500))
    print(f"{sys.argv[1]}: {rate:.0f} futures/s, {trip * 1000:.2f} ms a round trip")


processes = int(sys.argv[2]) if len(sys.argv) > 2 else 4
if sys.argv[1] == "ray":
    ray = local_ray.start(processes)
    measure(ray.remote(square).remote, ray.get)
else:
    nodes = int(os.environ.get("NODES", "1"))
    with shardline.local(nodes=nodes) as space, space.executor(processes=processes) as executor:
        measure(lambda n: executor.submit(square, n), lambda futures: [f.result() for f in futures])
