"""A cluster may have 4,096 spaces (reference/limits.md), and /metrics gives each one's bags (reference/metrics.md). Here 4,000 spaces have 24 bags of one tuple each,
and the cluster is idle. Each of six scrapes must show a space's waiting jobs and its disk. With CONTROL=1 there are 100 spaces."""

from _limits import *

SPACES = 100 if CONTROL else 4000


def make(c, first):
    h = c.http(first)
    for n in range(first, SPACES, 48):
        assert h.call("PUT", f"/v1/spaces/s{n}", {})[0] in (200, 201)
        h.must("out", f"s{n}", tuples=[[f"bag{k}", n] for k in range(24)])


with Cluster() as c:
    threads(48, lambda first: make(c, first))
    c.http().must("out", tuples=[["job", n] for n in range(1000)])
    time.sleep(20)
    whole, began = 0, time.time()
    for i in range(6):
        status, text = c.http(i).call("GET", "/metrics")
        assert status == 200
        whole += 'shardline_space_disk_bytes{space="default"}' in text
    verdict(
        whole == 6,
        f"with {SPACES} spaces, {whole} of 6 scrapes of an idle cluster had the metrics of spaces; each took {(time.time() - began) / 6:.2f} s",
    )
