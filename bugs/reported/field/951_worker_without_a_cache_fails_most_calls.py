"""One of two workers cannot write its cache of values, as on a machine whose temporary disk is full or missing. Healthy calls must still succeed.
CONTROL=1 gives both a cache."""

from concurrent.futures import wait
from lib import *
import shardline


def measure(data):
    time.sleep(0.3)
    return len(data)


with Cluster(nodes=1) as c, shardline.connect(c.addrs) as space:
    (c.dir / "no-folder").touch()
    for cache in "cache1" if os.environ.get("CONTROL") else "no-folder/cache", "cache2":
        c.others.append(
            subprocess.Popen(
                [sys.executable, "-m", "shardline.worker"],
                env={**c.env, "SHARDLINE_CACHE": str(c.dir / cache)},
            )
        )
    time.sleep(3)
    executor, receptor = space.executor("screen"), os.urandom(2 << 20)
    futures = [executor.submit(measure, receptor) for _ in range(60)]
    done, left = wait(futures, 90)
    errors = [repr(f.exception()) for f in done if f.exception()]
    for worker in c.others:
        worker.terminate()
        worker.wait()
verdict(
    not errors and not left,
    f"{len(errors)} of 60 healthy calls failed for good {errors[:1]}, and {len(left)} are unfinished",
)
