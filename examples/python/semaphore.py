"""A semaphore: each permit is a tuple. It is claimed, so a holder that dies gives it back."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import shardline

space = shardline.connect()
space.out_many([("licence", 1), ("licence", 2)], id="two-licences")


@contextmanager
def licence() -> Iterator[None]:
    permit = space.claim("licence", int, tries=1_000_000)
    try:
        yield
    finally:
        permit.release()


def holders_seen(_task: int) -> int:
    with licence():
        return space.count("licence", int).claimed


with ThreadPoolExecutor(8) as pool:
    assert max(pool.map(holders_seen, range(40))) <= 2
print(space.count("licence", int))

# Output: Counts(waiting=2, claimed=0, parked=0)
