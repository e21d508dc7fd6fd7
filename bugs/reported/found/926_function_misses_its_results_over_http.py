"""A job of `space.work` finds its slot's earlier results over HTTP. CONTROL=1 gives `ahead=0`."""

import http.client
import shardline
from lib import *


def skip_known(job):
    node = http.client.HTTPConnection(ADDR)
    node.request(
        "POST", "/v1/spaces/default/rdp", json.dumps({"pattern": ["result", job.tuple[1]]})
    )
    if json.load(node.getresponse())["tuple"] is None:
        job.out("result", job.tuple[1])


with Cluster() as c, shardline.connect(c.addrs[0]) as space:
    ADDR = c.addrs[0]
    space.out_many(("job", n // 3) for n in range(600))
    ahead = {"ahead": 0} if os.environ.get("CONTROL") else {}
    space.work(skip_known, "job", int, until_done=True, **ahead)
    results = space.count("result", int).waiting
verdict(results == 200, f"200 molecules have {results} results")
