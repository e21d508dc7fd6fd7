"""A worker process for the fault check: the twin of Work in workers.go.

It runs either `jobs` or `work`. Any line that it prints besides its outcomes is a violation.
Given a second space and a name, it is the twin of Move in moves.go.
Given --abandon, it gives up takes for abandons_processes.go, and prints the tuples that it gets.
"""

import asyncio
import contextlib
import os
import random
import sys
import time

import shardline
import shardline.aio

LEASE_SECONDS = 2.0
TERMS = {"lease": LEASE_SECONDS, "max_age": LEASE_SECONDS, "tries": 1000}
# The count of finished jobs only rises, so an older value shows a stale read.
DONE = ("done", int)
FRESH_SECONDS = 2.0


def say(*words: object) -> None:
    sys.stdout.write(" ".join(map(str, words)) + "\n")
    sys.stdout.flush()


def do(job: shardline.Job | shardline.WorkJob) -> int:
    """Add the job's effects, and return the token that marks this run of it."""
    number, token = job.tuple[1], random.randrange(1, 2**31)
    best = ("best", float(number * 7919 % 1_000_003))
    time.sleep(random.random() / random.choice((10, 1000)))
    job.out("result", number, token)
    job.update(shardline.add(DONE, 1, 1, initial=("done", 0)))
    job.update(shardline.keep_max(("best", float), 1, best, initial=("best", 0.0)))
    return token


def climb(space: shardline.Space) -> None:
    """Check priorities, a delay, a range and `top` on a bag of this process's own."""
    name, undelayed = f"rung-{random.getrandbits(64)}", shardline.where(int, lt=9)
    space.out(name, 9, priority=9, delay=0.05)
    for priority in random.sample(range(4), 4):
        space.out(name, priority, priority=priority)
    seen = [rung[1] for rung in space.top(name, undelayed, field=1, limit=2)]
    seen += [space.take(name, undelayed)[1] for _ in range(4)]
    seen.append(space.take(name, int)[1])
    if seen != [3, 2, 3, 2, 1, 0, 9]:
        say("top and takes by priority gave", seen)


def loop(space: shardline.Space) -> None:
    climb(space)
    least = 0
    for job in space.jobs("job", int, reads=[DONE], **TERMS):
        done = job.reads[0][1]
        if done < least:
            say("a claim read", job.reads[0], "after its worker had made that at least", least)
        try:
            with job:
                token = do(job)
            say("finished", job.tuple[1], token)
            least = done + 1
        except shardline.ClaimLost:
            say("lost", job.tuple[1], token)


def supervise(space: shardline.Space) -> None:
    # In each child: when its earlier jobs ended, and the count that each of them read.
    seen: list[tuple[float, int]] = []

    supervisor = random.getrandbits(32)

    def check_own_tally(job: shardline.WorkJob) -> None:
        """Only this child's finishes change its tally, and its first read must wait for them."""
        owner = "own-tally", supervisor << 24 | os.getpid()
        if random.random() < 0.1:
            first = space.try_read(*owner, int)
            time.sleep(0.03)
            if (second := space.try_read(*owner, int)) != first:
                say("a job read", first, "before its earlier jobs had made that", second)
        job.update(shardline.add((*owner, int), 2, 1, initial=(*owner, 0)))

    def check_and_do(job: shardline.WorkJob) -> None:
        done = job.reads[0][1]
        least = max((count for at, count in seen if at < seen[-1][0] - FRESH_SECONDS), default=0)
        if done < least:
            say("a job started with", job.reads[0], "though it had long been", least)
        if random.random() < 0.1:
            done = space.read(*DONE)[1]
            if done < job.reads[0][1]:
                say("a job's own call read", done, "after its claim had read", job.reads[0])
        check_own_tally(job)
        do(job)
        seen.append((time.monotonic(), done))

    def report(finish: shardline.Finish) -> None:
        say("lost" if finish.error else "finished", *finish.results[0][1:])

    options = {"processes": random.choice((1, 3)), "ahead": 16, "on_finish": report, **TERMS}
    space.work(check_and_do, "job", int, reads=[DONE], **options)


def move(space: shardline.Space) -> None:
    to_space, name = sys.argv[2:]
    say("moving")
    space.move(shardline.ANY, int, name, shardline.where(int, ge=0), bytes, to_space=to_space)


async def abandon(space_name: str, first: str, name: str) -> None:
    pattern = first or int, int, name, int, True, True, True

    async def take(space: shardline.aio.Space) -> None:
        try:
            say(await space.take(*pattern, timeout=random.choice((None, random.random() / 100))))
        except shardline.ShardlineError as error:
            print(error, file=sys.stderr)

    async with await shardline.aio.connect(space=space_name) as space:
        for _ in range(8):
            taking = asyncio.create_task(take(space))
            await asyncio.sleep(0)
            # The task hears nothing meanwhile, so its take may have won when it is cancelled.
            time.sleep(random.random() / random.choice((30, 1000)))
            await asyncio.sleep(random.choice((0, 0, 0.01)))
            taking.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await taking


if sys.argv[2:3] == ["--abandon"]:
    asyncio.run(abandon(sys.argv[1], *sys.argv[3:]))
else:
    run = move if len(sys.argv) > 2 else random.choice((loop, supervise))
    run(shardline.connect(space=sys.argv[1]))
