"""A node that is ready after an orderly restart serves a space in which no worker runs. CONTROL=1 gives the other space's worker --ahead."""

from lib import *

with Cluster(shards=4) as c:
    assert c.cli("space", "create", "other").returncode == 0
    c.http().must("out", "other", tuple=["x", 1])
    c.http().must("out", tuples=[["job", i] for i in range(1000)])
    flags = ["--ahead"] if os.environ.get("CONTROL") else []
    c.spawn(
        "work", '("job", ?int)', *flags, "--", "sh", "-c", "sleep .2", "sh"
    )  # It has no results at all.
    time.sleep(3)
    c.kill(2, signal.SIGTERM)
    c.start(2)
    assert c.ready()
    r = c.cli("rd", '("x", ?int)', "--space", "other", "--addr", c.addrs[2], "--timeout", "1500ms")
    t = time.time()
    c.http(2).must("rd", "other", pattern=["x", INT], timeout_ms=500)
    took = time.time() - t
verdict(
    r.returncode == 0 and took < 1,
    f"rd exited with {r.returncode} after {r.took:.1f} s, and then one over HTTP took {took:.1f} s",
)
