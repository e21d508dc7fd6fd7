"""90 clients each ask for the best 65,536 of 3 million results in a keyed space. They may be slow,
but small requests pass them, and do not wait a second. (TOP=100 is the control.)"""

import os
import random

from harness.bystander import Watch
from harness.cluster import FLOAT, INT, STRING, Cluster, threads, verdict

with Cluster("--memory", os.environ.get("MEMORY", "2GiB")) as c:
    c.http(0).call("PUT", "/v1/spaces/keyed", {"keys": {"result": 1}})
    c.load(
        (f"{i},{random.random()},{'C' * 30}\n" for i in range(3000000)),
        "--as",
        "result",
        "--space",
        "keyed",
    )
    codes, most = [], int(os.environ.get("TOP", 65536))
    with Watch(c, "beside the tops") as w:
        threads(
            90,
            lambda i: codes.append(
                c.http(i).post(
                    "top", "keyed", pattern=["result", INT, FLOAT, STRING], field=2, max=most
                )[0]
            ),
        )
    verdict(
        w.longest < 1 and not w.errors,
        f"a tiny request waited {w.longest:.1f} s; {codes.count(200)} of 90 tops were answered in {w.took:.0f} s; peak RSS {w.peak} MiB",
    )
