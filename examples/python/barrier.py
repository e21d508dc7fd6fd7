"""A barrier: nobody starts a phase until everyone has ended the one before."""

import uuid
from concurrent.futures import ThreadPoolExecutor

import shardline

PARTIES = 4
space = shardline.connect()
barrier = f"barrier-{uuid.uuid4()}"
log: list[int] = []


def meet(phase: int) -> None:
    space.update(shardline.add((barrier, phase, int), 2, 1, initial=(barrier, phase, 0)))
    space.read(barrier, phase, PARTIES)


def party(_number: int) -> None:
    for phase in range(3):
        log.append(phase)
        meet(phase)


with ThreadPoolExecutor(PARTIES) as pool:
    list(pool.map(party, range(PARTIES)))
space.take_many(barrier, int, int, limit=3)
print(*log)

# Output: 0 0 0 0 1 1 1 1 2 2 2 2
