"""Below its quota, a space refuses "a write that would take it more than a tenth over" (concepts.md, "Quotas"). 64 threads each set
one parameter of 900 KB, in an empty space with a quota of 2 MiB. No bag is wide, and there is no fault. With CONTROL=1 they use out."""

from lib import *
import shardline

with Cluster() as c:
    admin = shardline.connect(c.addrs)
    admin.create_space("small")
    admin.set_space("small", max_bytes=2 << 20)
    clients, start, weights = (
        [shardline.connect(c.addrs, space="small") for _ in range(64)],
        threading.Barrier(64),
        os.urandom(900_000),
    )

    def write(n):
        start.wait()
        try:
            if os.environ.get("CONTROL"):
                clients[n].out("model", n, weights)
            else:
                clients[n].update(shardline.set(("model", n, bytes), ("model", n, weights)))
        except shardline.DiskFull:
            pass

    threads(64, write)
    size = admin.usage()["small"].bytes
verdict(size <= 1.1 * (2 << 20), f"a space with a quota of 2 MiB holds {size / 2**20:.1f} MiB")
