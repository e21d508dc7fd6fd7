"""A light workload that shows what a heavy one does to other clients."""

import multiprocessing
import os
import threading
import time

from harness.cluster import INT, Http, say


def _bystander(addrs, stop, pipe):
    waits, errors = [], []

    def run(i):
        h, n = Http(addrs[i], 40), 0
        while not stop.is_set():
            n += 1
            for op, body in (
                ("out", {"tuple": [f"by{i}-{n % 8}", n]}),
                ("inp", {"pattern": [f"by{i}-{n % 8}", INT], "id": os.urandom(8).hex()}),
            ):
                t = time.monotonic()
                s, r = h.post(op, **body)
                waits.append(time.monotonic() - t)
                if s != 200:
                    errors.append(
                        r["error"]["code"] if s and isinstance(r, dict) else "no-connection"
                    )
                    time.sleep(0.1)
            time.sleep(0.02)

    ts = [threading.Thread(target=run, args=(i,)) for i in range(len(addrs))]
    [t.start() for t in ts]
    [t.join() for t in ts]
    pipe.send((sorted(waits) or [0], errors))


class Watch:
    """A light out/inp workload on each node, in its own process.

    Afterwards it has p99 and longest in seconds, peak in MiB, errors and elections.
    """

    def __init__(self, c, label="", nodes=None):
        self.c, self.label, self.nodes = c, label, nodes

    def __enter__(self):
        self.e0, self.stop, self.peak = self.c.elections(), multiprocessing.Event(), 0
        self.pipe, theirs = multiprocessing.Pipe()
        self.p = multiprocessing.Process(
            target=_bystander,
            args=([self.c.addrs[i] for i in self.nodes or self.c.procs], self.stop, theirs),
            daemon=True,
        )
        self.p.start()

        def sample():
            while not self.stop.wait(0.1):
                rss = self.c.rss()
                self.peak = max(self.peak, *rss)
                if sum(rss) > 15000:  # spare the machine
                    say("over 15 GB in all: killing the nodes", rss)
                    [p.kill() for p in self.c.procs.values()]

        threading.Thread(target=sample, daemon=True).start()
        self.t0 = time.time()
        return self

    def __exit__(self, *_):
        self.took = time.time() - self.t0
        self.stop.set()
        waits, errors = self.pipe.recv()
        self.p.join()
        self.p99, self.longest, self.errors = (
            waits[int(len(waits) * 0.99)],
            waits[-1],
            {e: errors.count(e) for e in set(errors)},
        )
        self.elections = self.c.elections() - self.e0
        say(f"[{self.label}] {self.took:.1f}s;", self)

    def __str__(self):
        return (
            f"bystander p99 {self.p99 * 1e3:.0f} ms, longest {self.longest * 1e3:.0f} ms, "
            f"errors {self.errors}; peak RSS {self.peak} MiB; elections {self.elections:.0f}"
        )
