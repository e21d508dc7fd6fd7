"""A real machine's Python worker. real.go describes what its jobs send and receive."""

import signal
import socket
import sys
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import shardline

PORT, SLOTS = map(int, sys.argv[1:3])
IS_WHOLE, HAS_COPIES = (flag == "true" for flag in sys.argv[3:5])
GRACE, LEASE = map(float, sys.argv[5:7])
BEST = ("best", int, float)


def fields_from(machine: socket.socket) -> Iterator[str]:
    rest = b""
    while more := machine.recv(4096):
        *fields, rest = (rest + more).split(b"\0")
        yield from (field.decode() for field in fields)
    raise EOFError("the machine is off")


def dock(job: shardline.WorkJob) -> None:
    state = getattr(job, "saved_path", None) or ""  # Release 0.5 has no saves.
    with socket.create_connection(("127.0.0.1", PORT)) as machine:
        greeting = (*job.tuple, *job.reads[0], state)
        machine.sendall("".join(f"{field}\0" for field in greeting).encode())
        fields = fields_from(machine)
        while (order := next(fields)) != "done":
            job.save(Path(next(fields)).read_bytes(), wait=order == "wait")
            machine.sendall(b"\0")
        answer = next(fields)
    *results, (_, number, best) = (line.split("\t") for line in answer.split("\n"))
    for _, _, pose, score in results:
        job.out("result", int(number), int(pose), float(score))
    candidate = ("best", int(number), float(best))
    job.update(shardline.keep_max(BEST, 2, candidate, initial=("best", -1, -1.0)))


options: dict[str, Any] = {"processes": SLOTS, "reads": [("param", shardline.field(3), str)]}
if IS_WHOLE:
    options.update(until_done=True, allow_parked=True, after=[("loading",)])
if HAS_COPIES:
    options.update(second_copies=True)
if LEASE:
    options.update(lease=LEASE)
if GRACE:
    notice = threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: notice.set())
    options.update(stop_event=notice, grace=GRACE)
try:
    shardline.connect().work(dock, "job", int, str, int, **options)
except shardline.Unfinished:
    sys.exit(3)
