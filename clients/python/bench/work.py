"""`space.work` in one worker: its rate beside redis-py's best batch, and the time that it loses.

The job, the durability and the checks are those of compare.py. A collector in another process
takes and checks every result meanwhile. redis-py claims a batch, reads its parameters with one
command, and finishes it in the round trip that claims the next, with one keep-best a batch.

Needs `pip install '.[bench]'`, and shardline and valkey-server on PATH.
"""

import argparse
import multiprocessing
import random
import statistics
import struct
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial

import redis
from compare import PARAMETERS, POSES, SMILES, Job, Result, check, dock, parameter, valkey

import shardline
import shardline.testing

FORK = multiprocessing.get_context("fork")
JOB = ("job", int, str, int)
READS = [("parameter", shardline.field(3), float)]
PACKED_RESULT = struct.Struct("<qqd")
COLLECTED_AT_ONCE = 20_000
CLAIM_BATCH = """
local jobs = redis.call('LPOP', KEYS[1], ARGV[1]) or {}
if #jobs > 0 then redis.call('RPUSH', KEYS[2], unpack(jobs)) end
return jobs
"""


def rate(
    jobs: list[Job],
    work: Callable[[], object],
    take_results: Callable[[], Iterable[Result]],
    read_best: Callable[[], float],
) -> float:
    def collect() -> None:
        results: list[Result] = []
        while len(results) < POSES * len(jobs):
            results += take_results()
        is_timed.wait()
        check(jobs, results, read_best())

    is_timed, collector = FORK.Event(), FORK.Process(target=collect)
    collector.start()
    began = time.perf_counter()
    work()
    elapsed = time.perf_counter() - began
    is_timed.set()
    collector.join()
    if collector.exitcode:
        raise SystemExit("the collector failed")
    return len(jobs) / elapsed


def add_results(job: shardline.WorkJob) -> None:
    number = job.tuple[1]
    scores = dock(number, job.reads[0][2])
    for pose, score in enumerate(scores):
        job.out("result", number, pose, score)
    best = ("best", max(scores))
    job.update(shardline.keep_max(("best", float), 1, best, initial=best))


def load(space: shardline.Space, jobs: list[Job]) -> None:
    space.empty_space(space.name)
    space.out_many(("parameter", key, parameter(key)) for key in range(PARAMETERS))
    space.out_many(("job", number, SMILES, key) for number, key in jobs)


def shardline_rate(space: shardline.Space, jobs: list[Job]) -> float:
    def take_results() -> list[Result]:
        taken = space.take_many("result", int, int, float, limit=COLLECTED_AT_ONCE)
        return [row[1:] for row in taken]

    load(space, jobs)
    work = partial(space.work, add_results, *JOB, reads=READS, until_done=True, progress=False)
    return rate(jobs, work, take_results, lambda: space.read("best", float)[1])


def valkey_rate(client: redis.Redis, jobs: list[Job], batch: int) -> float:
    def work() -> None:
        pipe = client.pipeline(transaction=False)  # WAITAOF must follow EXEC, in one round trip
        pipe.response_callbacks = {}  # which would choke on QUEUED
        while True:
            pipe.eval(CLAIM_BATCH, 2, "jobs", "held", batch).waitaof(1, 1, 0)
            *_, claimed, synced = pipe.execute()
            assert min(synced) >= 1
            if not claimed:
                return
            numbers, _, keys = zip(*map(bytes.split, claimed), strict=True)
            results, best = [], 0.0
            for number, weight in zip(map(int, numbers), client.hmget("p", keys), strict=True):
                scores = dock(number, float(weight))
                results += [PACKED_RESULT.pack(number, *pose) for pose in enumerate(scores)]
                best = max(best, *scores)
            pipe.execute_command("MULTI")
            pipe.rpush("results", *results).delete("held")
            pipe.execute_command("ZADD", "best", "GT", best, "best")
            pipe.execute_command("EXEC")

    def take_results() -> Iterable[Result]:
        _, taken = client.blmpop(0, 1, "results", direction="LEFT", count=COLLECTED_AT_ONCE)
        return map(PACKED_RESULT.unpack, taken)

    client.flushall()
    client.hset("p", mapping={key: parameter(key) for key in range(PARAMETERS)})
    client.rpush("jobs", *(f"{number} {SMILES} {key}" for number, key in jobs))
    return rate(jobs, work, take_results, lambda: client.zscore("best", "best"))


def lost_share(space: shardline.Space, jobs: list[Job], processes: int, count: int) -> float:
    """Return the share of the processes' time between jobs of 1.3 s, which includes encoding."""

    def sleep_and_add_results(job: shardline.WorkJob) -> None:
        nonlocal woke_at
        began = time.perf_counter()
        time.sleep(1.3 * random.Random(job.tuple[1]).lognormvariate(-0.18, 0.6))
        ended = time.perf_counter()
        if woke_at:
            job.out("times", began - woke_at, ended - began)
        woke_at = ended
        add_results(job)

    woke_at = 0.0
    load(space, jobs)
    space.work(sleep_and_add_results, *JOB, reads=READS, processes=processes, limit=count)
    _, between, within = zip(*space.scan("times", float, float), strict=True)
    return sum(between) / (sum(between) + sum(within))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=60_000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--batches", type=int, nargs="*", default=[64, 256, 1024, 4096])
    parser.add_argument("--long-jobs", type=int, default=15, help="for each process")
    options = parser.parse_args()
    zipf = [rank**-1.1 for rank in range(1, PARAMETERS + 1)]
    keys = random.Random(1).choices(range(PARAMETERS), zipf, k=options.jobs)
    jobs = list(enumerate(keys, 1 << 32))
    rates: dict[str, list[float]] = defaultdict(list)
    with shardline.testing.cluster(nodes=3, shards=64) as cluster:
        for round_number in range(options.rounds):
            for batch in options.batches:
                with valkey() as client:
                    rates[f"redis-py, batches of {batch}"].append(valkey_rate(client, jobs, batch))
            with shardline.connect(cluster.nodes[round_number % 3]) as space:
                rates["space.work"].append(shardline_rate(space, jobs))
        for name, runs in rates.items():
            median = statistics.median(runs)
            print(f"{name}: median {median:,.0f} jobs/s of", *(f"{run:,.0f}" for run in runs))
        for processes in (1, 8) if options.long_jobs else ():
            with cluster.connect() as space:
                lost = lost_share(space, jobs, processes, options.long_jobs * processes)
            print(f"space.work with {processes} processes, jobs of 1.3 s: {lost:.3%} lost")


if __name__ == "__main__":
    main()
