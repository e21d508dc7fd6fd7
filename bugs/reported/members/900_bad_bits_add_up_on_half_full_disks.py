"""Three nodes' disks are half full. Each gets one bad bit, in another shard, so every shard still has two sound copies or three.
Right: "bad bits in different shards do not add up" (G95, G96), and every tuple can be read. CONTROL=1 has disks three times as large.
KEPT=1 fills only a third of the disks, while the third node is down, so that the snapshots which are kept for it take the room."""

from lib import *
import base64

if not os.environ.get("IN_NS"):
    os.execvpe(
        "unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IN_NS": "1"}
    )
CONTROL, KEPT = bool(os.environ.get("CONTROL")), bool(os.environ.get("KEPT"))
BYTES, SHARDS, MIB, live = {"any": "bytes"}, 8, 200 if KEPT else 300, [0, 1] if KEPT else [0, 1, 2]
disks = {i: Path(tempfile.mkdtemp(dir=os.environ.get("STRESS_DIR"))) for i in range(3)}
for path in disks.values():
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={1800 if CONTROL else 600}m,mode=700", "tmpfs", path],
        check=True,
    )


def spoil(folder, marker):
    for table in (folder / "data/store").glob("*.sst"):
        if (at := table.read_bytes().find(marker)) >= 0:
            with open(table, "r+b") as f:
                f.seek(at)
                f.write(bytes([marker[0] ^ 1]))
            return
    raise RuntimeError("the tuple is in no table")


with Cluster("--log-size", "4MiB", "--memory", "256MiB", shards=SHARDS, dirs=disks) as c:
    h, names, markers, stored = c.http(), {}, {}, [0] * SHARDS
    for n in range(200):
        names.setdefault(h.must("bag", pattern=[f"r{n}", BYTES])["shards"][0], f"r{n}")
    for name in names.values():
        assert c.cli("bag", "set", f'("{name}", ?bytes)', "--ordered").returncode == 0
    if KEPT:
        c.kill(2)
    for n in range(2 * MIB):
        shard, data = n * SHARDS // (2 * MIB), os.urandom(1 << 19)
        for _ in range(50):
            status, reply = h.post(
                "out", tuple=[names[shard], {"bytes": base64.b64encode(data).decode()}]
            )
            if status != 429:
                break
            time.sleep(0.2)
        assert status == 200, reply
        markers.setdefault(shard, data[1000:1032])
        stored[shard] += 1
    time.sleep(3)
    for i in live:
        c.kill(i, signal.SIGSTOP)
    for i in live:
        c.kill(i)
    say(
        "free MiB:",
        [shutil.disk_usage(disks[i]).free >> 20 for i in live],
        "of kept snapshots:",
        [
            sum(f.stat().st_size for f in (disks[i] / "data/log").glob("*.snapshot")) >> 20
            for i in live
        ],
    )
    for i in live:
        spoil(disks[i], markers[i])
    for i in live:
        c.start(i)

    def serves(shard):
        return c.http().post("count", pattern=[names[shard], BYTES], timeout_ms=1000)[0] == 200

    def read(shard):
        count, more = 0, {}
        for _ in range(1000):
            status, page = c.http().post(
                "scan", pattern=[names[shard], BYTES], timeout_ms=5000, **more
            )
            if status != 200:
                break
            count, more = count + len(page["tuples"]), {"cursor": page["cursor"]}
            if page["cursor"] is None:
                break
        return count

    def noticed():
        return sum("store is damaged" in c.log(i) for i in live)

    end = time.time() + 100
    while noticed() < len(live) and time.time() < end:
        time.sleep(0.5)  # The nodes find the damage by themselves.
    time.sleep(2)
    end = time.time() + 25
    while not all(map(serves, names)) and time.time() < end:
        time.sleep(0.5)
    got = [read(shard) for shard in range(SHARDS)]
    say(
        noticed(),
        "nodes noticed their damage, and",
        sum("no room for a second store" in c.log(i) for i in live),
        "gave up their whole store",
    )
    if got != stored:
        say(c.cli("recover", "--timeout", "3s").stdout)
    lost = [shard for shard in range(SHARDS) if got[shard] != stored[shard]]
    verdict(
        not lost,
        f"bad bits in shards {live}; shards that cannot be read: {lost}; {sum(got)} of {sum(stored)} tuples are left",
    )
