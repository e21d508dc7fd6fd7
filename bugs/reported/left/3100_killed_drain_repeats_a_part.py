"""A drain to a bucket is killed just after the store has named its part, and is run again. A reader deletes each part that it
has read, and should get each row once. With CONTROL=1 the drain is killed just before that step. It needs SeaweedFS's `weed`."""

from _s3 import *

EXPORT = "export", '("result", ?int)', "--drain", "-o", "s3://lab/results/"


def steer(request):
    is_naming = request.command == "POST" and ".parquet?uploadId" in request.path
    if not is_naming or drain.poll() is not None:
        return request.forward()
    if not CONTROL:
        request.forward()
    drain.kill()
    return None


def read_parts():
    for key in parts("results/"):
        yield from column(s3("GET", key)[2])
        s3("DELETE", key)


with Cluster(nodes=1) as c:
    start_store(c)
    start_proxy(c, steer)
    c.http().must("out", tuples=[["result", n] for n in range(1000)])
    drain = c.spawn(*EXPORT)
    assert drain.wait(60) == -signal.SIGKILL
    rows = list(read_parts())
    assert c.cli(*EXPORT).returncode == 0
    rows += read_parts()
verdict(sorted(rows) == list(range(1000)), f"the reader got {len(rows)} rows for 1000 tuples")
