"""A node stays within 15% of its --memory. Here it is built with cgo, as by `go install`, and has 256 MiB. Up to 20 keyed spaces
each hold all the claims on jobs of 100 KB that they can get. With CONTROL=1 it is built without cgo, as by `make build`."""

from lib import *

LIMIT_MIB = 256 * 1.15


def claim_until_refused(node, space):
    asked = dict(pattern=["job", INT, STRING], max=10, lease_ms=3600000, timeout_ms=1000)
    refusals = 0
    while refusals < 10:
        status, _ = node.post("claim", space, **asked)
        refusals += {200: 0, 429: 1}.get(status, 10)


with tempfile.TemporaryDirectory() as folder:
    binary, cgo = f"{folder}/shardline", "0" if os.environ.get("CONTROL") else "1"
    build = ["go", "build", "-o", binary, "./cmd/shardline"]
    subprocess.run(build, env={**os.environ, "CGO_ENABLED": cgo}, check=True)
    with Cluster("--memory", "256MiB", bins=dict.fromkeys(range(3), binary)) as c:
        blob = os.urandom(50000).hex()
        for count in range(1, 21):
            space = f"group{count}"
            c.http().call("PUT", f"/v1/spaces/{space}", {"keys": {"job": 1}})
            for first in range(0, 600, 30):
                c.http().must("out", space, tuples=[["job", first + i, blob] for i in range(30)])
            threads(3, lambda i: claim_until_refused(c.http(i), space))
            if (peak := max(c.rss("VmHWM"))) > LIMIT_MIB:
                break
        verdict(peak <= LIMIT_MIB, f"with {count} spaces, a node of 256 MiB peaked at {peak} MiB")
