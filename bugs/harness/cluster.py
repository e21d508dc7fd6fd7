"""A cluster of real nodes on loopback, and a case's verdict.

SHARDLINE_BIN is the program, and CASE_DIR the parent of the data folders.
"""

import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

BIN = os.environ.get("SHARDLINE_BIN", "shardline")
INT, FLOAT, STRING, BOOL, ANY = ({"any": t} for t in ("int", "float", "string", "bool", "any"))
FIRST_PORT = 8200
# BUG_SHOWN tells a verdict against the product from a case that has broken.
BUG_SHOWN = 10


def verdict(ok, figure):
    print(figure, flush=True)
    sys.exit(0 if ok else BUG_SHOWN)


def say(*words):
    print(time.strftime("%T"), *words, flush=True)


def threads(count, target):
    """Run target(i) on count threads, and wait for them."""
    started = [threading.Thread(target=target, args=(i,), daemon=True) for i in range(count)]
    for thread in started:
        thread.start()
    for thread in started:
        thread.join()


class Http:
    def __init__(self, addr, wait=60):
        self.addr, self.wait, self.c = addr, wait, None

    def call(self, method, path, body=None, headers=None):
        try:
            self.c = self.c or http.client.HTTPConnection(self.addr, timeout=self.wait)
            self.c.request(
                method,
                path,
                body if body is None or isinstance(body, bytes) else json.dumps(body).encode(),
                headers or {},
            )
            r = self.c.getresponse()
            data = r.read()
            try:
                return r.status, json.loads(data)
            except ValueError:
                return r.status, data.decode(errors="replace")
        except (OSError, http.client.HTTPException) as e:
            self.c.close()
            self.c = None
            return 0, repr(e)

    def post(self, op, space="default", **body):
        return self.call("POST", f"/v1/spaces/{space}/{op}", body)

    def space_id(self, space="default"):
        return self.call("GET", f"/v1/spaces/{space}")[1]["id"]

    def must(self, op, space="default", **body):
        s, r = self.post(op, space, **body)
        assert s == 200, (op, s, r)
        return r


class Cluster:
    def __init__(self, *flags, nodes=3, shards=None, dirs=None, wrap=lambda i: [], bins=None):
        self.addrs = [f"127.0.0.1:{FIRST_PORT + i}" for i in range(nodes)]
        self.flags, self.shards, self.dirs, self.wrap, self.bins, self.procs, self.others = (
            flags,
            shards,
            dirs or {},
            wrap,
            bins or {},
            {},
            [],
        )
        self.env = {**os.environ, "SHARDLINE_ADDR": ",".join(self.addrs)}

    def __enter__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="cluster-", dir=os.environ.get("CASE_DIR")))
        try:
            for i, a in enumerate(self.addrs):
                found = ["--found", "--replicas", min(3, len(self.addrs))] + (
                    ["--shards", self.shards] if self.shards else []
                )
                join = (
                    ["--join", ",".join(b for b in self.addrs if b != a)]
                    if len(self.addrs) > 1
                    else []
                )
                self.start(
                    i,
                    "--listen",
                    a,
                    "--memory-dir",
                    self.dir / f"mem{i}",
                    *join,
                    *(found if i == 0 else []),
                    *self.flags,
                )
            assert self.ready(), self.log(0)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for p in [*self.procs.values(), *self.others]:
            p.kill()
            p.wait()
        if keep := os.environ.get("CASE_LOGS"):
            for f in self.dir.glob("*.log"):
                shutil.copy(f, f"{keep}-{f.name}")
        shutil.rmtree(self.dir, ignore_errors=True)

    def folder(self, i):
        return self.dirs.get(i, self.dir / f"node{i}")

    def log(self, i):
        return (self.dir / f"node{i}.log").read_text()

    def start(self, i, *flags):
        with open(self.dir / f"node{i}.log", "a") as log:
            self.procs[i] = subprocess.Popen(
                [
                    *map(
                        str,
                        [
                            *self.wrap(i),
                            self.bins.get(i, BIN),
                            "serve",
                            "--data",
                            self.folder(i),
                            *flags,
                        ],
                    )
                ],
                stdout=log,
                stderr=log,
            )

    def kill(self, i, sig=signal.SIGKILL):
        self.procs[i].send_signal(sig)
        if sig in (signal.SIGKILL, signal.SIGTERM):
            self.procs[i].wait()

    def alive(self):
        return [p.poll() is None for p in self.procs.values()]

    def ready(self, wait=30, nodes=None):
        end = time.time() + wait
        while time.time() < end:
            if all(
                self.http(i, 2).call("GET", "/readyz")[0] == 200
                for i in nodes or range(len(self.addrs))
            ):
                return True
            time.sleep(0.05)
        return False

    def http(self, i=0, wait=60):
        return Http(self.addrs[i % len(self.addrs)], wait)

    def cli(self, *args, input=None, timeout=170):
        t = time.time()
        r = subprocess.run(
            [BIN, *map(str, args)],
            env=self.env,
            input=input,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        r.took = time.time() - t
        return r

    def spawn(self, *args, **kw):
        self.others.append(subprocess.Popen([BIN, *map(str, args)], env=self.env, **kw))
        return self.others[-1]

    def load(self, rows, *flags):
        """rows yields CSV lines."""
        path = self.dir / f"rows{time.time_ns()}.csv"
        with open(path, "w") as f:
            f.writelines(rows)
        r = self.cli("load", path, "--no-header", *flags, timeout=600)
        path.unlink()
        assert r.returncode == 0, r.stderr
        return r.took

    def metric(self, i, name):
        s, text = self.http(i, 20).call("GET", "/metrics")
        return (
            sum(float(v) for v in re.findall(rf"^{name}(?:{{.*}})? (\S+)$", text, re.M))
            if s == 200
            else float("nan")
        )

    def status(self, i=0):
        return self.http(i, 20).call("GET", "/v1/status")[1]

    def elections(self):
        return sum(self.metric(i, "shardline_elections_total") for i in self.procs)

    def rss(self, field="VmRSS"):
        out = []
        for p in list(self.procs.values()):
            try:
                out.append(
                    int(
                        re.search(field + r":\s+(\d+)", Path(f"/proc/{p.pid}/status").read_text())[
                            1
                        ]
                    )
                    >> 10
                )
            except (OSError, TypeError):
                out.append(0)
        return out

    def cpu(self):
        return [
            sum(map(int, Path(f"/proc/{p.pid}/stat").read_text().split()[13:15])) / 100
            for p in self.procs.values()
        ]
