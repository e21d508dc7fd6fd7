"""A Python worker for the workloads `saves` and `copies`. Its jobs and its diary are those of runs.go."""

import hashlib
import random
import sys
import time

import shardline

Mark = tuple[int, int, int]
who, space_name, diary, since = sys.argv[1:]
may_hang = space_name.startswith("copies")


def state_of(mark: Mark) -> bytes:
    head, turn = b"%d %d %d\n" % mark, mark[1] + mark[2]
    size = [0, 0, 0, 100, 100, 2000, 16384 - len(head), 16385 - len(head), 100_000][turn % 9]
    return head + hashlib.shake_128(head).digest(size if turn % 97 else 2_500_000)


def mark_of(state: bytes | None) -> Mark:
    if state is None:
        return 0, 0, 0
    try:
        job, run, step = map(int, state.partition(b"\n")[0].split())
    except ValueError:
        return 0, 0, -1
    return job, run, step if state == state_of((job, run, step)) else -1


def note(op: str, *numbers: int) -> None:
    with open(diary, "ab", buffering=0) as file:
        file.write(" ".join(map(str, (who, op, since, time.monotonic_ns(), *numbers))).encode() + b"\n")


def run_job(job: "shardline.Job") -> None:
    _, number, steps = job.tuple
    dice, start = random.Random(), mark_of(job.saved)
    run, step = dice.randrange(1, 1 << 40), max(start[2], 0)
    note("resume", number, run, step, *start)
    while step < steps:
        luck = dice.randrange(100)
        if luck == 0:
            raise RuntimeError("a planned failure")
        while luck == 2 and may_hang:
            note("hang", number, run, step)
            time.sleep(0.5)
        time.sleep(dice.uniform(1, 3) if luck == 1 and may_hang else dice.uniform(0, 0.08))
        step, wait = step + 1, dice.randrange(3) == 0
        note("save", number, run, step)
        job.save(state_of((number, run, step)), wait=wait)
        if wait:
            note("confirmed", number, run, step)
    note("end", number, run, step)
    job.out("res", number, run)


if __name__ == "__main__":
    with shardline.connect(space=space_name, timeout=120) as space:
        if who == "py-work":
            space.work(run_job, "job", int, int, processes=2, lease=2, tries=1 << 20, second_copies=may_hang)
        else:
            for claimed in space.jobs("job", int, int, lease=2, tries=1 << 20):
                try:
                    with claimed:
                        run_job(claimed)
                except (RuntimeError, shardline.ClaimLost, shardline.DiskFull):
                    pass
