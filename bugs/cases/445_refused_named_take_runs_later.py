"""docs/guarantees.md: after a refusal such as `disk_full`, "nothing changed" (bug 423 by another
road). One of three nodes has a full disk, and takes with IDs have used up what it lends them. The
links of some clients hold up their named takes with open patterns, so they move to other nodes, and
are refused there. Then the disk gets room and the links deliver. The refused takes must remove
nothing. The third node still runs release 0.2. CONTROL=1 runs this release there too."""

import os
import shutil
import socket
import subprocess
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

from harness.cluster import Cluster, threads, verdict
from harness.release import released_program

import shardline


class Link:
    """A proxy for one connection, which delays everything while `flows` is clear. A hang-up comes 2 s late."""

    def __init__(self, to):
        self.to, self.flows, self.listener = (
            to.split(":"),
            threading.Event(),
            socket.create_server(("127.0.0.1", 0)),
        )
        self.addr = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.flows.set()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        self.ends = self.listener.accept()[0], socket.create_connection(self.to)
        for ends in self.ends, self.ends[::-1]:
            threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, source, sink):
        with suppress(OSError):
            while data := source.recv(65536):
                self.flows.wait()
                sink.sendall(data)
            time.sleep(2)
            sink.shutdown(socket.SHUT_WR)


def fill():
    with open(disk / "other", "ab") as other:
        for _ in range(120):  # The other program also takes the ballast that the node gives up.
            if (more := shutil.disk_usage(disk).free - (8 << 20)) > 0:
                with suppress(OSError):
                    os.posix_fallocate(other.fileno(), os.path.getsize(other.name), more)
            time.sleep(0.1)


def take(n):
    with shardline.connect(links[n].addr) as client:
        client.try_read("nothing")
        links[n].flows.clear()
        try:
            client.take(str, n, bytes, id=f"take-{n}", timeout=10)
        except shardline.DiskFull:
            refused.append(n)
        except shardline.OutcomeUnknown:
            unknown.append(n)


bins = None if os.environ.get("CONTROL") else {2: released_program()}
disk = Path(tempfile.mkdtemp(dir=os.environ.get("CASE_DIR")))
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "disk", disk], check=True)
try:
    with (
        Cluster(shards=8, dirs={0: disk / "node"}, bins=bins) as c,
        shardline.connect(c.addrs) as space,
    ):
        large = os.urandom(100_000)
        space.out_many([("job", n, b"") for n in range(12)] + [("job", -1, large)] * 60)
        fill()
        with suppress(shardline.DiskFull):
            for n in range(60):
                space.take("job", -1, bytes, id=f"earlier-{n}", timeout=5)
        links, refused, unknown = [Link(c.addrs[1]) for _ in range(12)], [], []
        threads(12, take)
        assert refused or unknown, "no take was refused"
        assert all(space.try_read("job", n, bytes) for n in refused)
        (disk / "other").unlink()
        while c.http().post("out", tuple=["room", 1])[0] != 200:
            time.sleep(0.1)
        time.sleep(1)
        for link in links:
            link.flows.set()
        time.sleep(3)
        gone = [n for n in refused if not space.try_read("job", n, bytes)]
        verdict(
            not gone,
            f"{len(gone)} of {len(refused)} takes that ended with DiskFull removed their tuples afterwards",
        )
finally:
    subprocess.run(["umount", "-l", disk])
