"""`node vouch` must refuse a disk that a live peer has proved to be an old snapshot.
CONTROL=1 leaves the disk as it is, and the vouch then loses nothing."""

from lib import *

NAMES = [f"bag{n}" for n in range(30)]

with Cluster("--memory", "256MiB", shards=8) as c:

    def reboot(i):
        shutil.rmtree(c.dir / f"mem{i}")

    def write(n):
        [c.http(0).must("out", tuple=[name, n], id=f"{name}-{n}") for name in NAMES]

    write(1)
    c.kill(
        1, signal.SIGTERM
    )  # Node 1 is shut down, gets a disk snapshot, and boots again. Both peers see that start.
    shutil.copytree(c.folder(1), c.dir / "snapshot")
    reboot(1)
    c.start(1)
    assert c.ready()
    time.sleep(2)

    c.kill(2, signal.SIGTERM)
    write(2)  # Only nodes 0 and 1 have these.
    c.kill(0)
    c.kill(1)
    reboot(1)
    if not os.environ.get(
        "CONTROL"
    ):  # The snapshot is put back in place, so the folders keep their inodes.
        for path in list(c.folder(1).rglob("*")):
            if path.is_file():
                path.unlink()
        shutil.copytree(c.dir / "snapshot", c.folder(1), dirs_exist_ok=True)
    c.start(1)  # With one boot, chance decides whether the node is refused. With two, it never is.
    time.sleep(2)
    c.kill(1, signal.SIGTERM)
    reboot(1)
    c.start(1)
    c.start(2)
    time.sleep(5)

    advice = [
        line
        for line in c.cli("status", "--addr", c.addrs[2]).stdout.splitlines()
        if "node vouch" in line or "out of date" in line
    ]
    say("status:", *advice)
    vouch = c.cli("node", "vouch", c.addrs[1])
    say(f"vouch exits with {vouch.returncode}", vouch.stderr.strip())
    time.sleep(3)
    c.start(0)
    c.ready(15)
    status, count = c.http(2).post("count", pattern=[STRING, INT], timeout_ms=15000)
    left = count["waiting"] if status == 200 else count
    verdict(
        left == 2 * len(NAMES),
        f"vouch exits with {vouch.returncode}, and {left} of {2 * len(NAMES)} confirmed tuples are left",
    )
