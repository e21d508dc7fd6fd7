"""`recover` must bring back a cluster whose catalog is large, but within its limit of 4 MiB.
CONTROL=1 makes a catalog of 2.5 MiB in place of 3.2 MiB."""

from lib import *

SPACES = 160 if os.environ.get("CONTROL") else 205
NAMES = [f"bag{n}" for n in range(24)]


def readable(c):
    found = []
    threads(
        len(NAMES),
        lambda n: found.append(
            c.http(3, 10).post("rdp", pattern=[NAMES[n], INT], timeout_ms=4000)[0] == 200
        ),
    )
    return sum(found)


with Cluster("--memory", "256MiB", nodes=4, shards=8) as c:
    h = c.http(3)
    for n in range(
        SPACES
    ):  # Keys are the quickest way to fill a catalog. Tokens, pauses and bags' settings count too.
        answer = h.call(
            "PUT",
            f"/v1/spaces/team{n}",
            {"keys": {f"table{k}".ljust(250, "-"): 1 for k in range(64)}},
        )
        assert answer[0] == 200, answer
    for name in NAMES:
        h.must("out", tuple=[name, 1])
    time.sleep(2)

    for i in 0, 1:
        c.kill(i)
        shutil.rmtree(c.folder(i))
    time.sleep(2)
    before = readable(c)
    say(f"two of four disks are gone, and {before} of {len(NAMES)} bags can still be read")

    def recover():
        r = c.cli("recover", "--accept-loss", "--addr", c.addrs[3], "--timeout", "2s")
        say(f"recover exits with {r.returncode}", r.stderr.strip())
        return r.returncode

    if code := recover():  # Neither a restart nor the repeat that it asks for helps.
        for i in 2, 3:
            c.kill(i, signal.SIGTERM)
            c.start(i)
        time.sleep(2)
        code = recover()
    c.ready(5 if code else 30, [2, 3])
    say("/readyz:", c.http(3).call("GET", "/readyz"))
    after = readable(c)
    verdict(
        after == len(NAMES),
        f"recover exits with {code}; of {len(NAMES)} bags, {before} could be read before it, and {after} afterwards",
    )
