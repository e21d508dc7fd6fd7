"""Callers that each wait for their own result delay others no more on a wide bag than on a
narrow one. See journal/open/1831-waiters-on-a-wide-bag.md."""

import json
import resource
import socket
import threading
import time

from harness.cluster import FLOAT, Cluster, say, verdict

WAITERS = 15_000
_, MOST_FILES = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (MOST_FILES, MOST_FILES))


def longest_write(c: Cluster, bag: str) -> float:
    """Return a bystander's slowest write while the waiters arrive, wait and leave."""
    stop, waits, sockets = threading.Event(), [], []

    def bystander() -> None:
        http = c.http()
        while not stop.wait(0.01):
            began = time.monotonic()
            status, _ = http.post("out", tuple=["bystander", 1])
            waits.append(time.monotonic() - began if status == 200 else float("inf"))

    for i in range(WAITERS):
        host, port = c.addrs[i % 3].split(":")
        sockets.append(socket.create_connection((host, int(port))))
        sockets[-1].sendall(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
    thread = threading.Thread(target=bystander, daemon=True)
    thread.start()
    head = b"POST /v1/spaces/default/rd HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n"
    for i, waiter in enumerate(sockets):
        body = json.dumps({"pattern": [bag, i, FLOAT]}).encode()
        waiter.sendall(head % len(body) + body)
    time.sleep(8)
    for waiter in sockets:
        waiter.close()
    time.sleep(4)
    stop.set()
    thread.join()
    say(f"{bag}: the longest write took {max(waits):.2f} s")
    return max(waits)


with Cluster("--memory", "4GiB") as c:
    assert c.cli("bag", "set", '("wide", ?int, ?float)', "--wide").returncode == 0
    narrow = longest_write(c, "narrow")
    assert narrow < float("inf"), "a write failed even beside the narrow bag's waiters"
    wide = longest_write(c, "wide")
verdict(
    wide < max(0.5, 3 * narrow),
    f"the longest write beside {WAITERS} waiters: narrow bag {narrow:.2f} s, wide bag {wide:.2f} s",
)
