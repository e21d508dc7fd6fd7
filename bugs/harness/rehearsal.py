"""What an original cluster and a rehearsal on its copies write, and how to count it."""

import os

from harness.cluster import INT, STRING


def write(h, kind, count):
    for n in range(count):
        h.must("out", tuple=[f"bag{n % 20}", kind, n], timeout_ms=8000)


def census(h, kinds):
    for _ in range(4):
        answers = {
            kind: h.post("count", pattern=[STRING, kind, INT], timeout_ms=1500) for kind in kinds
        }
        if all(status == 200 for status, _ in answers.values()):
            return {kind: body["waiting"] for kind, (_, body) in answers.items()}
    return "no answer"


def rehearse(h):
    write(h, "rehearsed", 300)
    cancel = {"pattern": [STRING, "job", INT], "max": 1, "space_id": h.space_id()}
    while h.must("cancel", **cancel, timeout_ms=8000, id=os.urandom(8).hex())["removed"]:
        pass
