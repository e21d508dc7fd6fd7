"""While a drain with --follow moves poses to a folder, the same command is started again by mistake, and is refused. The first drain
must go on. CONTROL=1 starts no second drain."""

from userlib import *

with Cluster(nodes=1, shards=4) as c:
    program(
        c,
        """
import os, shardline
space = shardline.connect()
space.out_many([("pose", n, space.put(os.urandom(100_000))) for n in range(1500)])
""",
    )
    poses = c.dir / "poses"
    drain = [
        "export",
        '("pose", ?int, ?string)',
        "--drain",
        "--follow",
        "-o",
        f"{c.dir}/results/",
        "--values",
        f"{poses}/",
    ]
    first, end, seconds = c.spawn(*drain), time.time() + 60, 0
    while (
        first.poll() is None
        and (moved := len(list(poses.glob("value-*")))) < 1500
        and time.time() < end
    ):
        if moved and seconds < 100 and not CONTROL:
            seconds += 1
            second = c.spawn(*drain, stderr=subprocess.DEVNULL)
            try:
                second.wait(2)
            except subprocess.TimeoutExpired:
                second.kill()  # the first has died, and left it the lock
        time.sleep(0.01)
    time.sleep(1)
    code = first.poll()
verdict(
    code is None and moved == 1500,
    f"after {seconds} further starts, the first drain "
    + ("runs" if code is None else f"has exited with {code}"),
)
