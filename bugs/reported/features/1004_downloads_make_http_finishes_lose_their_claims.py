"""Requests that end work go first, and when a share of memory is full, finishes still succeed (cluster.md, "Overload" and "Memory").
Sixteen machines download a model of 40 MB over HTTP, at 2 MB/s each, from a node with --memory 1GiB. A worker of another space
then finishes a job with a result of 100 KB over HTTP, at once after its claim. That must succeed. With CONTROL=1 only four machines download."""

from lib import *

with Cluster("--memory", "1GiB", shards=8) as c:
    h = c.http(0, 90)
    ref = h.call("POST", "/v1/spaces/default/values", os.urandom(40_000_000))[1]["ref"]
    c.cli("space", "create", "other")
    h.must("out", "other", tuple=["job", 1])

    def download():
        link = http.client.HTTPConnection(c.addrs[0], timeout=90)
        try:
            link.request("GET", f"/v1/values/{ref}")
            body = link.getresponse()
            while body.read(100_000):
                time.sleep(0.05)
        except (OSError, http.client.HTTPException):
            pass

    for _ in range(4 if os.environ.get("CONTROL") else 16):
        threading.Thread(target=download, daemon=True).start()
    time.sleep(1)

    claim = h.must("claim", "other", pattern=["job", INT])["claim"]
    began = time.time()
    status, reply = h.post(
        "finish", "other", claim=claim, tuple=["result", 1, "x" * 100_000], id="finish-1"
    )
    took = time.time() - began
verdict(
    status == 200 and took < 5, f"the finish was answered after {took:.1f} s, with {status} {reply}"
)
