"""A real machine's Python worker. real.go describes what its jobs send and receive."""

import socket
import sys

import shardline

PORT, SLOTS = map(int, sys.argv[1:3])
IS_WHOLE, HAS_COPIES = (flag == "true" for flag in sys.argv[3:5])
BEST = ("best", int, float)


def dock(job: shardline.WorkJob) -> None:
    with socket.create_connection(("127.0.0.1", PORT)) as machine:
        machine.sendall("".join(f"{field}\0" for field in (*job.tuple, *job.reads[0])).encode())
        answer = b""
        while not answer.endswith(b"\0"):
            if not (more := machine.recv(4096)):
                raise EOFError("the machine is off")
            answer += more
    *results, (_, number, best) = (line.split("\t") for line in answer[:-1].decode().split("\n"))
    for _, _, pose, score in results:
        job.out("result", int(number), int(pose), float(score))
    candidate = ("best", int(number), float(best))
    job.update(shardline.keep_max(BEST, 2, candidate, initial=("best", -1, -1.0)))


reads = [("param", shardline.field(3), str)]
ending = {"until_done": True, "allow_parked": True, "after": [("loading",)]} if IS_WHOLE else {}
if HAS_COPIES:
    ending["second_copies"] = True
shardline.connect().work(dock, "job", int, str, int, processes=SLOTS, reads=reads, **ending)
