"""A copy of one node is ignored while the original runs (G104), and a cluster serves with a node down (G1).
Node 2's folder is copied, and `recover` is rehearsed on the copy, cut off from the cluster. The cut then ends, and the copy is later stopped.
By default the copy runs on a machine that has left the cluster with `node remove`, whose address the others still have in their saved --join. No member is down.
With HOW=restart it runs at an address that nobody knows. The cluster meets it and goes on. Then node 2 dies, and node 0 is restarted.
CONTROL=1 uses an unknown address, and stops no member. Needs root and nft."""

from placed import *

own_namespaces()
RESTART = os.environ.get("HOW") == "restart" and not CONTROL
with on_own_hosts(Cluster(nodes=4, shards=4)) as c:
    for verb in "drain", "remove":
        r = c.cli("node", verb, c.addrs[3], "--addr", c.addrs[0])
        assert r.returncode == 0, r.stderr
    c.kill(3)
    c.http().must("out", tuple=["job", 1])
    c.kill(2, signal.SIGTERM)
    shutil.copytree(c.folder(2), c.folder(9))
    c.start(2)
    assert c.ready(60, [0, 1, 2])
    copy = "127.0.1.9:8209" if CONTROL or RESTART else c.addrs[3]
    host, members = copy.split(":")[0], "{ 127.0.1.1, 127.0.1.2, 127.0.1.3 }"
    nft(
        f"ip saddr {host} ip daddr {members} drop",
        f"ip saddr {members} ip daddr {host} drop",
        f"meta skgid 60001 ip daddr {members} drop",
        hook="output",
    )
    c.start(9, "--listen", copy, "--memory-dir", c.dir / "mem9")
    assert until(lambda: Http(copy, 2).call("GET", "/healthz")[0], 20)
    r = subprocess.run(
        [BIN, "recover", "--accept-loss", "--timeout", "3s", "--addr", copy],
        group=60001,
        capture_output=True,
        text=True,
        timeout=90,
    )
    assert r.returncode == 0, r.stderr

    def serving(nodes):
        return sum(
            c.http(i, 8).post("out", tuple=["probe", i], timeout_ms=5000)[0] == 200 for i in nodes
        )

    nodes = [0, 1, 2]
    assert serving(nodes) == 3
    nft()
    time.sleep(15)
    if RESTART:
        assert serving(nodes) == 3
        c.kill(nodes.pop())
        c.kill(0, signal.SIGTERM)
        c.start(0)
        time.sleep(15)
    beside = serving(nodes)
    c.kill(9)
    time.sleep(10)
    after = serving(nodes)
    r = c.cli("status", "--addr", c.addrs[0], "--timeout", "3s")
    print(r.stdout, r.stderr)
    stopped = sum("a recovery has gone on without this node" in c.log(i) for i in nodes)
    verdict(
        beside == after == len(nodes),
        f"of {len(nodes)} running members, {beside} confirmed an out beside the copy, and {after} did 10 s after it was stopped; {stopped} took themselves for left out",
    )
