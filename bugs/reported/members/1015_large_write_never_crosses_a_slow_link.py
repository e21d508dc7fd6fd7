"""One node of three is behind a link of 8 Mbit/s. One `out` of 3.9 MB is confirmed, which that link can carry in 4 s.
Right: the node gets it, so that the cluster outlives the death of another node half a minute later (G1, G74, G78).
CONTROL=1 writes the same bytes in 39 requests. OLD=1 runs release 0.3. It needs `tc`."""

from lib import *
import base64

if not os.environ.get("IN_NS"):
    os.execvpe(
        "unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "IN_NS": "1"}
    )
CONTROL = bool(os.environ.get("CONTROL"))


def sh(command):
    return subprocess.run(command.split(), check=True, capture_output=True, text=True).stdout


sh("ip link set lo up mtu 1500")
sh("tc qdisc add dev lo root handle 1: htb")


def host(i):
    return f"127.0.1.{i + 1}"


def cluster(*flags, nodes=3, **more):
    c = Cluster(
        *flags,
        nodes=nodes,
        bins={i: os.environ["SHARDLINE_03_BIN"] for i in range(nodes)}
        if os.environ.get("OLD")
        else None,
        **more,
    )
    c.addrs = [a.replace("127.0.0.1", host(i)) for i, a in enumerate(c.addrs)]
    c.env["SHARDLINE_ADDR"] = ",".join(c.addrs)
    return c


def limit(number, mbit, pairs):
    """The packets of these (from, to) pairs of nodes share one link. Clients are not slowed."""
    sh(f"tc class add dev lo parent 1: classid 1:{number} htb rate {mbit}mbit quantum 1500")
    sh(f"tc qdisc add dev lo parent 1:{number} bfifo limit 200000")
    for i, j in pairs:
        sh(
            f"tc filter add dev lo parent 1: protocol ip u32 match ip src {host(i)} match ip dst {host(j)} flowid 1:{number}"
        )


def carried_mb():
    return sum(map(int, re.findall(r"Sent (\d+)", sh("tc -s class show dev lo")))) / 1e6


def noise(name, count):
    return [[name, {"bytes": base64.b64encode(os.urandom(100_000)).decode()}] for _ in range(count)]


with cluster(shards=1) as c:
    c.http().must("out", tuple=["small", 1])
    time.sleep(4)
    leader = c.addrs.index(c.status()["shards"][0]["leader"])
    near, far = (leader + 1) % 3, (leader + 2) % 3
    limit(1, os.environ.get("MBIT", 8), [(leader, far), (near, far)])
    tuples = noise("large", 39)
    for batch in [[t] for t in tuples] if CONTROL else [tuples]:
        c.http(leader).must("out", tuples=batch)
    time.sleep(30)
    say("the leader has lost contact", c.log(leader).count("lost contact"), "times")
    c.kill(near)
    status, reply = c.http(leader).post("out", tuple=["small", 2], timeout_ms=25000)
    verdict(
        status == 200,
        f"the slow link carried {carried_mb():.0f} MB for a write of 3.9 MB; with one other node dead, an out gives {status} {reply}",
    )
