"""A put leaves the whole value or nothing, and a shard that `recover` has not listed loses nothing (docs/reference/guarantees.md, cluster.md).
Jobs, their results and their values' homes are all on shards that are not listed. Afterwards every value that `value list` gives must be readable,
unless `recover` has named it. With CONTROL=1 the same recovery loses no write."""

from placed import *

with Cluster(nodes=5, shards=8) as c:
    loss, h = Loss(c, lagging=not CONTROL), c.http(3)
    job, pose, data = (
        name_on(c, loss.sound, "dock", INT),
        name_on(c, loss.sound, "pose", INT, STRING),
        os.urandom(2 << 20),
    )
    h.must("out", tuples=[[job, n] for n in range(10)])
    with loss:
        for n in range(10):
            claim = h.must("claim", pattern=[job, INT], lease_ms=60_000, timeout_ms=20_000)["claim"]
            ref = h.call("POST", "/v1/spaces/default/values", data, {"Shardline-Claim": claim})[1][
                "ref"
            ]
            h.must("finish", claim=claim, tuple=[pose, n, ref])
            assert h.call("GET", f"/v1/values/{ref}")[0] == 200
    print(loss.report.stdout)
    time.sleep(15)
    c.env["SHARDLINE_CACHE"] = str(c.dir / "cache")
    listed, broken = re.findall(r"value-\S{80}", c.cli("value", "list").stdout), []
    for ref in listed:
        got = subprocess.run(
            [BIN, "value", "get", ref, "--timeout", "10s"], env=c.env, capture_output=True
        )
        if (got.returncode or got.stdout != data) and ref not in loss.report.stdout:
            broken.append(got.stderr.decode().strip())
    print(*broken[:1])
    verdict(
        not broken,
        f"{len(broken)} of {len(listed)} listed values cannot be read; {count(c, 3, pose, INT, STRING)['waiting']} results name them, and {count(c, 3, job, INT)['waiting']} jobs will run again",
    )
