"""Downloads of a value over slow links must not hold up a node's other HTTP callers.
Thirty callers read one 64 MiB value at about 200 KB/s each, from a node with --memory 2GiB. Another caller then
writes 100 KB of tuples, finishes a job with a 100 KB result, and gets a value of 100 KB.
CONTROL=1 lets the thirty read at full speed."""

import socket
from lib import *

READERS, PAUSE = 30, 0 if os.environ.get("CONTROL") else 0.1
stop = threading.Event()


def download(addr, ref):
    s = socket.socket()
    s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    s.settimeout(100)
    s.connect(("127.0.0.1", int(addr.split(":")[1])))
    s.sendall(
        f"GET /v1/values/{ref} HTTP/1.1\r\nHost: {addr}\r\nConnection: close\r\n\r\n".encode()
    )
    try:
        while s.recv(20000 if PAUSE else 1 << 20) and not stop.wait(PAUSE):
            pass
    except OSError:
        pass


with Cluster("--memory", "2GiB", shards=4) as c:
    h = c.http()
    large, small = (
        h.call("POST", "/v1/spaces/default/values", os.urandom(size))[1]["ref"]
        for size in (64 << 20, 100_000)
    )
    h.must("out", tuple=["job", 1])
    for _ in range(READERS):
        threading.Thread(target=download, args=(c.addrs[0], large), daemon=True).start()
    time.sleep(8)
    claim = h.must("claim", pattern=["job", INT])["claim"]
    calls = {
        "out": lambda h: h.post(
            "out", tuples=[["row", i, "x" * 90] for i in range(1000)], timeout_ms=5000
        ),
        "finish": lambda h: h.post("finish", claim=claim, tuple=["result", 1, "x" * 100_000]),
        "get": lambda h: h.call("GET", f"/v1/values/{small}"),
    }
    ends = {}

    def run(i):
        name, began = list(calls)[i], time.time()
        status, reply = calls[name](c.http(0, 75))
        ends[name] = status, time.time() - began
        say(name, "->", status, reply if status != 200 else "", f"after {ends[name][1]:.1f} s")

    threads(len(calls), run)
    stop.set()
    say("the job:", c.http().must("count", pattern=["job", INT]))

late = [name for name, (status, took) in ends.items() if status != 200 or took > 10]
verdict(
    not late,
    f"{len(late)} of 3 requests failed or took over 10 s; the longest took {max(t for _, t in ends.values()):.0f} s",
)
