"""GET /v1/spaces/SPACE/values?after=REF must list only that space's values, or refuse a reference from another.
CONTROL=1 puts the reference's own space in the path."""

from lib import *

with Cluster(shards=4) as c:
    h = c.http()
    assert h.call("PUT", "/v1/spaces/scratch", {})[0] == 200
    stored = {
        space: {
            h.call("POST", f"/v1/spaces/{space}/values", b"%d" % i)[1]["ref"] for i in range(40)
        }
        for space in ("default", "scratch")
    }
    after = h.call("GET", "/v1/spaces/default/values")[1]["values"][0]["ref"]
    space = "default" if os.environ.get("CONTROL") else "scratch"
    status, page = h.call("GET", f"/v1/spaces/{space}/values?after={after}")
    foreign = [v for v in page.get("values", []) if v["ref"] not in stored[space]]

verdict(
    not foreign,
    f"status {status}; {len(foreign)} values in the list of {space!r} belong to another space",
)
