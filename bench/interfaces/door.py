"""Makes and times the calls that python.go asks for, one on each line of standard input."""

import base64
import io
import json
import sys
import time
from typing import Any

import msgpack

import shardline
from shardline import ANY

Tuples = list[tuple[Any, ...]]
ITEMS = ("item", int, float, ANY)


def call(space: shardline.Space, op: str, tuples: Tuples) -> Tuples | None:
    got: Tuples = []
    match op:
        case "out":
            space.out_many(tuples)
        case "in":
            while len(got) < len(tuples):
                got += space.take_many(*ITEMS, limit=len(tuples))
        case "open in":
            got = [space.take(ANY, *ITEMS[1:])]
        case "rd":
            got = [space.read(*ITEMS)]
        case "inp":
            got = space.try_take_many(*ITEMS, limit=1)
        case "rdp of nothing":
            got = list(filter(None, [space.try_read(*ITEMS)]))
        case "update":
            got = [space.update(shardline.add(("total", int), 1, 1, initial=("total", 0))).tuple]
        case "claim and finish":
            with space.claim(*ITEMS) as job:
                job.out("result", job.tuple[1])
            got = [job.tuple]
        case "count":
            got = [("total", space.count(*ITEMS).waiting)]
        case "scan":
            got = list(space.scan(*ITEMS))
        case "work":
            for job in space.jobs(*ITEMS, until_done=True):
                with job:
                    job.out("result", job.tuple[1])
        case "work ahead":
            options = {"until_done": True, "ahead": 2048}
            space.work(lambda job: job.out("result", job.tuple[1]), *ITEMS, **options)
        case _:
            return None
    return got


def main() -> None:
    with shardline.connect(sys.argv[1], space=sys.argv[2]) as space:
        for op, batch in map(json.loads, sys.stdin):
            tuples = list(msgpack.Unpacker(io.BytesIO(base64.b64decode(batch)), use_list=False))
            began = time.perf_counter_ns()
            got = call(space, op, tuples)
            took = 0 if got is None else time.perf_counter_ns() - began
            encoded = base64.b64encode(b"".join(map(msgpack.packb, got or ())))
            print(json.dumps({"got": encoded.decode(), "took": took}), flush=True)


main()
