"""Needs root. "A quota keeps one space from filling everybody's disks" (docs/guides/sharing.md). A space with a quota of 5 MiB passes tuples through over HTTP,
with an ID on each take, as docs/reference/http.md advises and a proxy requires. That space may be refused, but another must still be able to write.
With CONTROL=1 the takes have no ID."""

import base64
from placed import *

own_namespaces()

disk = Path(tempfile.mkdtemp(dir=os.environ.get("STRESS_DIR")))
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", disk], check=True)
with Cluster(
    "--memory", "256MiB", "--log-size", "32MiB", nodes=1, shards=4, dirs={0: disk / "node"}
) as c:
    for args in (
        ["create", "kinases"],
        ["create", "proteases"],
        ["set", "kinases", "--max-bytes", "5MiB"],
    ):
        assert c.cli("space", *args).returncode == 0
    h, passed = c.http(), 0
    for n in range(1400):
        pose = ["pose", {"bytes": base64.b64encode(os.urandom(500_000)).decode()}]
        if not until(lambda: h.post("out", "kinases", tuple=pose)[0] == 200, 15, 1):
            break
        if (
            h.post(
                "in",
                "kinases",
                pattern=["pose", {"any": "bytes"}],
                timeout_ms=20_000,
                **({} if CONTROL else {"id": f"collect-{n}"}),
            )[0]
            != 200
        ):
            break
        passed += 1
    writes = until(lambda: h.post("out", "proteases", tuple=["job", 1])[0] == 200, 20, 1)
    verdict(
        writes,
        f"after {passed * 0.5:.0f} MB had passed through a space that now holds {size(c, 0, 'kinases')} bytes, another space's out got {h.post('out', 'proteases', tuple=['job', 2])}",
    )
