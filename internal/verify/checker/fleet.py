"""A worker for the `fleet` workload: a program of `space.work`, or a persistent child of `shardline work`."""

import json
import os
import random
import socket
import subprocess
import sys
import time


def score(number, name):
    time.sleep(random.choice([0, 0, 0.01, 0.05, 0.3]))
    return "res", number, name, random.getrandbits(48)


def run(job):
    if random.random() < 0.1:
        subprocess.run(["true"], check=False)  # This makes it a held result.
    job.out(*score(*job.tuple[1:]))
    job.update(shardline.add(("total", int), 1, 1, initial=("total", 0)))


def report(finish):
    for result in finish.results:
        os.write(1, f"{result[1]} {result[3]} {finish.error.code if finish.error else 'stored'}\n".encode())


if sys.argv[1] == "child":
    channel = socket.socket(fileno=3)
    channel.sendall(b'{"type":"ready","version":1}\n')
    add = {"kind": "add", "pattern": ["total", {"any": "int"}], "field": 1, "delta": 1, "initial": ["total", 0]}
    for line in channel.makefile():
        job = json.loads(line)
        done = {"type": "done", "n": job["n"], "outs": [score(*job["tuple"][1:])], "updates": [add], "hold": random.random() < 0.3}
        channel.sendall(json.dumps(done).encode() + b"\n")
else:
    import shardline

    space = shardline.connect(space=sys.argv[1], timeout=120)
    space.work(run, "job", int, str, processes=3, until_done=True, lease=2, on_finish=report)
