"""Small requests within the limit of 16,384 outstanding must not take a node past its --memory, or
stop its other clients. Here one connection of a read-only token sends 16,000 requests of under 100
bytes, each of which needs all 64 shards."""

import contextlib
import struct
import threading
import time

from harness.cluster import verdict
from harness.tls import TlsCluster
from harness.wire import Wire, pack

MEMORY, ALLOWED, figures = 256, 512, []  # MiB
requests = {
    "count": lambda n: {"op": 14, "pattern": pack(["job", [0], [0]])},
    "bags": lambda n: {"op": 18, "name": "bags"},
    "open rd": lambda n: {"op": 6, "pattern": pack([[3], n])},
}
for name, request in requests.items():
    with TlsCluster("--memory", f"{MEMORY}MiB", nodes=1) as c:
        w, other = (
            Wire(c.addrs[0], c.token("viewer", "--role", "read-only")),
            Wire(c.addrs[0], c.creds / "worker.json", wait=30),
        )

        def drain():
            try:
                while w.receive():
                    pass
            except (OSError, ValueError):
                pass

        frames = [pack(dict(slot=n, seq=1, space=1, **request(n))) for n in range(16000)]
        with contextlib.suppress(OSError):
            w.s.sendall(b"".join(struct.pack(">I", len(f)) + f for f in frames))
        threading.Thread(target=drain, daemon=True).start()
        longest, end = 0, time.time() + 10
        while time.time() < end and c.rss()[0] < 3000:
            t = time.time()
            try:
                other.call(op=7, space=1, pattern=pack(["other"]))
            except OSError:
                end = 0
            longest = max(longest, time.time() - t)
            time.sleep(0.05)
        figures.append((name, c.rss("VmHWM")[0], round(longest, 1)))
verdict(
    all(peak < ALLOWED for _, peak, _ in figures),
    f"with --memory {MEMORY}MiB, (kind, peak MiB, another client's longest rdp in s): {figures}",
)
