"""One Python process on a durable campaign: Shardline against redis-py on Valkey.

Both run on three local replicas and acknowledge a write once two have synced it. A job is
taken so that it can be redelivered, reads one of 1,000 parameters, and is finished with 22
results and a keep-best update. Both claim the next job in the round trip that finishes one.
Every result is checked afterwards. It also times batched writes.

Needs `pip install '.[bench]'`, and shardline and valkey-server on PATH.
"""

import argparse
import random
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import redis
from redis.backoff import ConstantBackoff
from redis.retry import Retry

import shardline
import shardline.testing

THREADS = (1, 16)
POSES = 22
PARAMETERS = 1000
SMILES = "C" * 50

Job = tuple[int, int]  # number, parameter key
Result = tuple[int, int, float]

# A quiet Valkey replica reports its fsync up to a second late, unless it is asked constantly.
NUDGE = """
import redis, sys
pipe = redis.Redis("127.0.0.1", int(sys.argv[1]), protocol=2).pipeline(transaction=False)
while True:
    pipe.publish("nudge", "").execute_command("WAIT", sys.argv[2], 0).execute()
"""


def parameter(key: int) -> float:
    return 1 + key / PARAMETERS


def dock(number: int, weight: float) -> list[float]:
    return [weight * ((number * 31 + pose * 17) % 997) for pose in range(POSES)]


def check(jobs: list[Job], results: list[Result], best: float) -> None:
    expected = [(n, *pose) for n, key in jobs for pose in enumerate(dock(n, parameter(key)))]
    if sorted(results) != expected or best != max(score for *_, score in expected):
        sys.exit("wrong results")


def timed(work: Callable[[int], None], threads: int) -> float:
    began = time.perf_counter()
    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(work, range(threads)))
    return time.perf_counter() - began


def shardline_campaign(space: shardline.Space, jobs: list[Job], threads: int) -> float:
    def work(thread: int) -> None:
        for job in space.jobs("job", int, str, int, limit=len(jobs[thread::threads])):
            with job:
                _, number, _, key = job.tuple
                scores = dock(number, space.read("parameter", key, float)[2])
                job.out_many(("result", number, *pose) for pose in enumerate(scores))
                best = ("best", max(scores))
                job.update(shardline.keep_max(("best", float), 1, best, initial=best))

    space.empty_space(space.name)
    space.out_many(("parameter", key, parameter(key)) for key in range(PARAMETERS))
    space.out_many(("job", number, SMILES, key) for number, key in jobs)
    elapsed = timed(work, threads)
    results = [row[1:] for row in space.scan("result", int, int, float)]
    check(jobs, results, space.read("best", float)[1])
    return len(jobs) / elapsed


def valkey_campaign(client: redis.Redis, jobs: list[Job], threads: int) -> float:
    def work(thread: int) -> None:
        held = f"held:{thread}"
        pipe = client.pipeline(transaction=False)  # WAITAOF must follow EXEC, in one round trip
        pipe.response_callbacks = {}  # which would choke on QUEUED
        while True:
            *_, job, synced = pipe.lmove("jobs", held).waitaof(1, 1, 0).execute()
            assert min(synced) >= 1
            if job is None:
                return
            number, _, key = job.decode().split()
            scores = dock(int(number), float(client.hget("parameters", key)))
            pipe.execute_command("MULTI")
            pipe.rpush("results", *(f"{number} {pose} {x}" for pose, x in enumerate(scores)))
            pipe.delete(held)
            pipe.execute_command("ZADD", "best", "GT", max(scores), "best")
            pipe.execute_command("EXEC")

    client.flushall()
    client.hset("parameters", mapping={key: parameter(key) for key in range(PARAMETERS)})
    client.rpush("jobs", *(f"{number} {SMILES} {key}" for number, key in jobs))
    elapsed = timed(work, threads)
    rows = map(bytes.split, client.lrange("results", 0, -1))
    check(jobs, [(int(n), int(p), float(s)) for n, p, s in rows], client.zscore("best", "best"))
    return len(jobs) / elapsed


def batched_writes(space: shardline.Space, count: int, batch: int) -> float:
    space.empty_space(space.name)
    began = time.perf_counter()
    for first in range(0, count, batch):
        space.out_many(("result", n, 0, n / 7) for n in range(first, first + batch))
    elapsed = time.perf_counter() - began
    if space.count("result", int, int, float).waiting != count:
        sys.exit("wrong count")
    return count / elapsed


@contextmanager
def valkey() -> Iterator[redis.Redis]:
    def start(*command: object) -> None:
        process = subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL)
        stack.enter_context(process)
        stack.callback(process.kill)

    with ExitStack() as stack:
        ports: list[int] = []
        for _ in range(3):
            with socket.create_server(("127.0.0.1", 0)) as probe:
                port = probe.getsockname()[1]
            start(
                *("valkey-server", "--bind", "127.0.0.1", "--port", port, "--save", ""),
                *("--dir", stack.enter_context(tempfile.TemporaryDirectory())),
                *("--appendonly", "yes", "--appendfsync", "always"),
                *("--auto-aof-rewrite-percentage", 0, "--repl-diskless-sync-delay", 0),
                *(("--replicaof", "127.0.0.1", ports[0]) if ports else ()),
            )
            ports.append(port)
        client = redis.Redis(
            "127.0.0.1", ports[0], protocol=2, retry=Retry(ConstantBackoff(0.1), 100)
        )
        client.pipeline(transaction=False).set("ready", 1).waitaof(1, 2, 0).execute()
        for replicas in 0, 1:
            start(sys.executable, "-c", NUDGE, ports[0], replicas)
        yield client


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=3000)
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()
    zipf = [rank**-1.1 for rank in range(1, PARAMETERS + 1)]
    jobs = list(enumerate(random.Random(1).choices(range(PARAMETERS), zipf, k=options.jobs)))
    rates: dict[str, list[float]] = defaultdict(list)
    for round_number in range(options.rounds):
        with valkey() as client:
            for threads in THREADS:
                rate = valkey_campaign(client, jobs, threads)
                rates[f"redis-py, jobs/s with {threads} threads"].append(rate)
        # Taking the nodes in turn covers those that lead the busy shards and those that do not.
        with (
            shardline.testing.cluster(nodes=3, shards=64) as cluster,
            shardline.connect(cluster.nodes[round_number % 3]) as space,
        ):
            for threads in THREADS:
                rate = shardline_campaign(space, jobs, threads)
                rates[f"shardline, jobs/s with {threads} threads"].append(rate)
            for batch in 1000, 100_000:
                rate = batched_writes(space, 1_000_000, batch)
                rates[f"shardline, tuples/s in batches of {batch}"].append(rate)
    for name, runs in rates.items():
        print(f"{name}: median {statistics.median(runs):,.0f} of", *(f"{r:,.0f}" for r in runs))


if __name__ == "__main__":
    main()
