"""Times small and large calls of futures: packing alone, and a round trip. It needs pandas.

python call_costs.py
"""

import statistics
import time
from collections.abc import Callable
from typing import Any

import numpy
import pandas  # noqa: F401  Each call reads its settings.

import shardline
from shardline._futures.packing import Packer

globals().update({f"variable{n}": n for n in range(70)})
NESTED = {"radii": [2, 3]}


class Scale:
    def __call__(self, x: float) -> float:
        return x


def size(given: Any) -> int:
    return len(given)


def nested(given: Any) -> int:
    return len(given) * len(NESTED)


# Each gives the function of one call, and has its argument.
CALLS: dict[str, tuple[Callable[[], Callable[[Any], int]], Any]] = {
    "text": (lambda: size, "CCO"),
    "dict": (lambda: size, {"radius": 2}),
    "nested global": (lambda: nested, "CCO"),
    "new lambda": (lambda: lambda given: size(given), "CCO"),
    "200 callables": (lambda: size, [Scale() for _ in range(200)]),
    "20,000 dicts": (lambda: size, [{"n": n, "name": str(n)} for n in range(20_000)]),
    "500,000 floats": (lambda: size, [n / 3 for n in range(500_000)]),
    "8 MiB array": (lambda: size, numpy.ones(1 << 20)),
}


def median_ms(run: Callable[..., object], make: Callable[[], object], argument: Any) -> float:
    times: list[float] = []
    while sum(times) < 1 or len(times) < 7:
        began = time.perf_counter()
        run(make(), argument)
        times.append(time.perf_counter() - began)
    return statistics.median(times) * 1000


def pack(function: object, argument: Any) -> None:
    packer.function(function).call((argument,), {})


def call(function: Callable[[Any], int], argument: Any) -> None:
    assert executor.submit(function, argument).result() == len(argument)


with shardline.local() as space, space.executor(processes=1) as executor:
    packer = Packer(space._client)
    for name, case in CALLS.items():
        packing, trip = median_ms(pack, *case), median_ms(call, *case)
        print(f"{name}: {packing:.3f} ms to pack, {trip:.2f} ms a round trip")
