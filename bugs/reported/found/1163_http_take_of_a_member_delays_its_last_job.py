"""After a take, a last job "may need 3 s more, unless that client goes on or closes" (docs/reference/concepts.md).
This HTTP client does both. With CONTROL=1 its take has an id."""

from lib import *

with Cluster(nodes=1, shards=8) as c:
    h = c.http()
    h.must("out", tuples=[["member", 1]], then=["last", 1])
    h.must("inp", pattern=["member", INT], **({"id": "take"} if os.environ.get("CONTROL") else {}))
    h.must("out", tuple=["result", 1])
    h.c.close()
    status, reply = c.http().post("wait", pattern=["member", INT], timeout_ms=2000)
    verdict(status == 200, f"a wait of 2 s for the members gave {status} {reply}")
