# needs: numpy
"""Calls use a writable numpy.memmap. Each must see it as it was at submit, and never what another call has changed.
A refusal is right too, since a user may have meant to share it. CONTROL=1 uses an array in memory."""

from lib import *
import numpy, shardline


def first():
    return float(GRID[0])


def shifted(by):
    GRID[:] += by
    return float(GRID[0])


with (
    Cluster(nodes=1) as c,
    shardline.connect(c.addrs) as space,
    space.executor(processes=1) as executor,
):
    GRID = (
        numpy.zeros(100)
        if os.environ.get("CONTROL")
        else numpy.memmap(c.dir / "grid.bin", "f8", "w+", shape=100)
    )
    try:
        futures = [executor.submit(time.sleep, 2)]
        for level in 1, 2, 3:
            GRID[:] = level
            futures.append(executor.submit(first))
        futures += [executor.submit(shifted, 10) for _ in range(3)]
        got = [future.result(60) for future in futures[1:]]
    except shardline.Invalid as error:
        verdict(True, f"refused: {error}")
verdict(
    got == [1, 2, 3, 13, 13, 13], f"the calls gave {got}, and should give [1, 2, 3, 13, 13, 13]"
)
