"""A reference with one wrong character names no value: a read of it gets `no_value`. Deleting it must then delete nothing
("No other value is affected", docs/reference/guarantees.md). With CONTROL=1 the wrong character is in the hash, and not in the size."""

from placed import *

with Cluster(nodes=1, shards=2) as c:
    h = c.http()
    ref = h.call("POST", "/v1/spaces/default/values", b"a receptor")[1]["ref"]
    at = 60 if CONTROL else 41
    other = ref[:at] + ("B" if ref[at] != "B" else "C") + ref[at + 1 :]
    read = h.call("GET", f"/v1/values/{other}")[0]
    deleted = h.call("DELETE", f"/v1/values/{other}")
    after = h.call("GET", f"/v1/values/{ref}")[0]
    verdict(
        after == 200,
        f"reading the damaged reference gave {read}, deleting it gave {deleted}, and reading the real value then gave {after}",
    )
