"""A node keeps near its --memory whatever one client sends: it refuses requests or stops reading
them. Here one connection of a read-only token sends blocked `rd`s, each with another pattern of 1
MB, to a node with --memory 256MiB."""

import time

from harness.cluster import say, verdict
from harness.tls import TlsCluster
from harness.wire import Wire, pack

MEMORY, ALLOWED = 256, 768  # MiB
with TlsCluster("--memory", f"{MEMORY}MiB", nodes=1, shards=2) as c:
    w = Wire(c.addrs[0], c.token("viewer", "--role", "read-only"), wait=15)
    space, sent, refusals = w.space("default"), 0, []

    def listen():
        try:
            while reply := w.receive():
                refusals.extend([reply["code"]] if "code" in reply else [])
        except (OSError, ValueError):
            pass

    end = time.time() + 150
    try:
        while sent < 1500 and c.rss()[0] < 2 * ALLOWED and time.time() < end:
            w.send(
                op=6, slot=sent, seq=9, space=space, pattern=pack(["param", sent, "x" * 1_000_000])
            )
            sent += 1
    except OSError as e:
        say("the node pushed back:", repr(e))
    w.s.settimeout(2)
    listen()
    peak = c.rss("VmHWM")[0]
    verdict(
        all(c.alive()) and peak < ALLOWED,
        f"{sent} reads sent, {len(refusals)} refused; the node's peak was {peak} MiB with --memory {MEMORY}MiB",
    )
