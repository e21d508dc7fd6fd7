"""An HTTP caller gives each try of a long `top` a fifth of the time that it needs. Between tries, 5,000 tuples that do not match it are written to its bag.
Expected (http.md): the shards go on with it for a repeat. It "begins again if its best tuples have changed", and these have not.
What happened: no answer in 40 tries. CONTROL=1 writes the same tuples in two requests."""

import random
from lib import *

BATCH = 2500 if os.environ.get("CONTROL") else 5000
with Cluster(shards=4) as c:
    h = c.http()
    h.must(
        "set_bag",
        version=h.call("GET", "/v1/spaces/default")[1]["version"],
        pattern=["r", INT, FLOAT, INT],
        width="ordered",
    )
    c.load(
        f"r,{i},{(s := random.random() * 1000 + 1e-7)!r},{random.randrange(500, 1000) if s < 300 else 0}\n"
        for i in range(2000000)
    )
    top = dict(pattern=["r", INT, FLOAT, {"any": "int", "ge": 500}], field=2, max=10)
    h.must("top", **top)
    began = time.time()
    h.must("top", **top)
    once = time.time() - began
    for tries in range(1, 41):
        if (status := c.http(tries).post("top", timeout_ms=int(once * 200), **top)[0]) == 200:
            break
        for _ in range(5000 // BATCH):
            h.must("out", tuples=[["r", i, 1.5, 0] for i in range(BATCH)])
verdict(status == 200, f"one try takes {once:.2f} s; short try {tries} got status {status}")
