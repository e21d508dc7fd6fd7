"""Shared by these cases: where shards and bags lie, and a recovery that loses chosen writes."""

from lib import *

CONTROL = bool(os.environ.get("CONTROL"))


def until(check, wait, gap=0.1):
    end = time.time() + wait
    while not (result := check()) and time.time() < end:
        time.sleep(gap)
    return result


def layout(c, via=0):
    """Returns each shard's set of nodes and each shard's leader, once they have stood still for 3 s."""

    def look():
        shards = c.status(via)["shards"]
        return [{c.addrs.index(a) for a in s["replicas"]} for s in shards], [
            c.addrs.index(s["leader"]) if s.get("leader") else None for s in shards
        ]

    for _ in range(15):
        before = look()
        time.sleep(3)
        if before == look() and None not in before[1]:
            return before
    raise RuntimeError("the shards did not settle")


def name_on(c, shards, prefix, *types, space="default", via=0):
    """Returns a first field whose bag has its home on one of these shards."""
    h = c.http(via)
    return next(
        n
        for n in (f"{prefix}{i}" for i in range(999))
        if h.must("bag", space, pattern=[n, *types])["shards"][0] in shards
    )


def count(c, via, *pattern, space="default"):
    return c.http(via).must("count", space, pattern=list(pattern))


def size(c, via, space="default"):
    return next(
        s.get("bytes", 0)
        for s in c.http(via).call("GET", "/v1/spaces")[1]["spaces"]
        if s["name"] == space
    )


class Loss:
    """On five nodes. Node 2 is down within the block. Then nodes 0 and 1 are lost for good, node 2 returns, and the operator recovers.
    So the shards in `back` lose what the block wrote, and those in `sound` are not even listed. With lagging=False node 2 stays up, and nothing is lost."""

    def __init__(self, c, lagging=True):
        self.c, self.lagging = c, lagging
        nodes, _ = layout(c)
        self.back = {s for s, held in enumerate(nodes) if held == {0, 1, 2}}
        self.sound = {s for s, held in enumerate(nodes) if len(held & {0, 1}) < 2}

    def __enter__(self):
        time.sleep(1)
        if self.lagging:
            self.c.kill(2)
        time.sleep(1)

    def __exit__(self, failed, *_):
        if failed:
            return
        c = self.c
        time.sleep(2)
        c.kill(0)
        c.kill(1)
        if self.lagging:
            c.start(2)
        assert until(lambda: c.http(2, 2).call("GET", "/healthz")[0] == 200, 20)
        time.sleep(2)
        c.env["SHARDLINE_ADDR"] = ",".join(c.addrs[2:])
        self.report = c.cli("recover", "--accept-loss", "--timeout", "5s")
        assert self.report.returncode == 0, self.report.stderr
        assert until(
            lambda: c.http(3).post("rdp", pattern=[ANY] * 9, timeout_ms=2000)[0] == 200, 60
        ), "the shards did not return"


def nft(*rules, hook="input"):
    """Replaces the rules of this network namespace, which must be the case's own."""
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input="\n".join(
            [
                "flush ruleset",
                f"table ip t {{ chain c {{ type filter hook {hook} priority 0;",
                *rules,
                "}",
                "}",
                "",
            ]
        ),
    )


def own_namespaces():
    if not os.environ.get("IN_NS"):
        os.execvpe(
            "unshare",
            ["unshare", "-n", "-m", sys.executable, *sys.argv],
            {**os.environ, "IN_NS": "1"},
        )
    subprocess.run("ip link set lo up".split(), check=True)


def on_own_hosts(c):
    c.addrs = [a.replace("127.0.0.1", f"127.0.1.{i + 1}") for i, a in enumerate(c.addrs)]
    c.env["SHARDLINE_ADDR"] = ",".join(c.addrs)
    return c
