"""Takes the results as they arrive, and keeps every one in a file for the checker."""

from __future__ import annotations

import time
from pathlib import Path

import campaign
import numpy as np
import records

import shardline

ROW = np.dtype([("job", "<i4"), ("pose", "u1"), ("score", "<f8")])
_BATCH = 65536
_PAUSE = 0.02


def collect(space: shardline.Space, path: Path, machines: int, grace: float) -> None:
    """End once every machine has reported, or grace seconds after the schedule's end."""
    schedule = campaign.wait_for_schedule(space)
    deadline = schedule.start + schedule.duration + grace
    total, over = 0, False
    with path.open("xb") as file:
        while True:
            batch = space.try_take_many(*campaign.RESULT, limit=_BATCH)
            file.write(np.array([result[1:] for result in batch], ROW).tobytes())
            total += len(batch)
            if batch:
                time.sleep(_PAUSE)
            elif over:
                break
            else:
                over = space.count(*records.MACHINE).waiting >= machines or time.time() > deadline
    print(f"collected {total} results by second {time.time() - schedule.start:.1f}")
