"""A worker of several spaces divides its slots' time by their shares, "a new campaign has its part within two job lengths", and a space that
cannot get on holds up no other (C18). Here the space "a" has jobs, but nobody has written its parameter. The space "b" has its parameter, and
then gets 20 jobs of a few milliseconds. They must be done within 40 s. With CONTROL=1 "a" has its parameter, and jobs of a second."""

from common import *

with Cluster(shards=4) as c:
    for name in "ab":
        assert c.cli("space", "create", name).returncode == 0
    out(c, [["job", i] for i in range(1000)] + ([["params", 1]] if CONTROL else []), "--space", "a")
    out(c, [["params", 0]], "--space", "b")
    script = write(c, "job.sh", '#!/bin/sh\nsleep "$4"\necho "(\\"result\\", $2)"\n')
    worker = c.spawn(
        "work",
        '("job", ?int)',
        "--space",
        "a,b",
        "--jobs",
        8,
        "--read",
        '("params", ?int)',
        "--",
        script,
    )
    time.sleep(3)
    out(c, [["job", i] for i in range(20)], "--space", "b")
    began, done = time.time(), lambda: counts(c, '("result", ?int)', "b")["waiting"]
    until(lambda: done() == 20, 40)
    results, took, held = done(), time.time() - began, counts(c, '("job", ?int)', "a")["claimed"]
    assert worker.poll() is None
verdict(
    results == 20,
    f"{results} of the 20 jobs of b were done in {took:.0f} s, while the worker held {held} jobs of a",
)
