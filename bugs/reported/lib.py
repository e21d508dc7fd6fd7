"""Shared by the cases: a three-node cluster, a bystander workload, and memory and election readings.
SHARDLINE_BIN is the binary; STRESS_PORT (8200) the first port; STRESS_DIR the parent of the data folders."""

import http.client, json, multiprocessing, os, re, shutil, signal, subprocess, sys, tempfile, threading, time
from pathlib import Path

BIN = os.environ.get("SHARDLINE_BIN", "shardline")
INT, FLOAT, STRING, BOOL, ANY = ({"any": t} for t in ("int", "float", "string", "bool", "any"))
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))


def verdict(ok, figure):
    print(figure, flush=True)
    sys.exit(0 if ok else 10)


def say(*a):
    print(time.strftime("%T"), *a, flush=True)


class Http:
    def __init__(self, addr, wait=60):
        self.addr, self.wait, self.c = addr, wait, None

    def call(self, method, path, body=None, headers={}):
        try:
            self.c = self.c or http.client.HTTPConnection(self.addr, timeout=self.wait)
            self.c.request(
                method,
                path,
                body if body is None or isinstance(body, bytes) else json.dumps(body).encode(),
                headers,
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

    def must(self, op, space="default", **body):
        s, r = self.post(op, space, **body)
        assert s == 200, (op, s, r)
        return r


class Cluster:
    def __init__(self, *flags, nodes=3, shards=None, dirs=None, wrap=lambda i: [], bins=None):
        port = int(os.environ.get("STRESS_PORT", 8200))
        self.addrs = [f"127.0.0.1:{port + i}" for i in range(nodes)]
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
        self.dir = Path(tempfile.mkdtemp(prefix="stress-", dir=os.environ.get("STRESS_DIR")))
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
        if keep := os.environ.get("STRESS_LOGS"):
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
    """A light out/inp workload on each node, in its own process. Afterwards: p99, longest (s), peak (MiB), elections."""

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
        return f"bystander p50.. p99 {self.p99 * 1e3:.0f} ms, longest {self.longest * 1e3:.0f} ms, errors {self.errors}; peak RSS {self.peak} MiB; elections {self.elections:.0f}".replace(
            "p50.. ", ""
        )


def threads(n, f):
    ts = [threading.Thread(target=f, args=(i,), daemon=True) for i in range(n)]
    [t.start() for t in ts]
    [t.join() for t in ts]
