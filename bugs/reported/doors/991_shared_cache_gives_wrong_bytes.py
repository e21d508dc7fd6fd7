"""A read of a value gives exactly its bytes or fails, also from a cache that several users share.
The user `nobody` reads the value first, and so owns its file in the shared cache. It then switches that
file's first byte back and forth, while another user reads the value. This needs root, to change users.
CONTROL=1 leaves the byte wrong, which the readers notice."""

import hashlib
from lib import *
import shardline

READS, DATA = 20, b"A" + os.urandom(8 << 20)


def other_user(path, ready):
    os.setgroups([])
    os.setgid(65534)
    os.setuid(65534)
    end = time.time() + 100
    while time.time() < end:
        file = os.open(f"{path}.new", os.O_RDWR | os.O_CREAT, 0o644)
        os.write(file, DATA)
        os.pwrite(file, b"B", 0)
        os.rename(f"{path}.new", path)
        ready.set()
        while (
            os.path.samestat(os.fstat(file), os.stat(path)) and time.time() < end
        ):  # until a reader has fetched it anew
            for byte in b"B" if os.environ.get("CONTROL") else b"AB":
                os.pwrite(file, bytes([byte]), 0)
                time.sleep(0.001)
        os.close(file)


with Cluster(shards=4) as c, tempfile.TemporaryDirectory(dir=os.environ.get("STRESS_DIR")) as cache:
    os.chown(cache, 0, 65534)
    os.chmod(cache, 0o2775)  # a group's folder
    os.environ["SHARDLINE_CACHE"] = c.env["SHARDLINE_CACHE"] = cache
    space = shardline.connect(c.addrs)
    ref = space.put(DATA)
    forks = multiprocessing.get_context("fork")
    ready = forks.Event()
    other = forks.Process(
        target=other_user, args=(f"{cache}/{hashlib.sha256(DATA).hexdigest()}", ready), daemon=True
    )
    other.start()
    assert ready.wait(20)

    def by_command():
        done = subprocess.run(
            [BIN, "value", "get", ref], env=c.env, capture_output=True, timeout=30
        )
        return done.stdout if done.returncode == 0 else None

    def by_library():
        try:
            return space.get(ref)
        except Exception:
            return None

    wrong = {}
    for read in by_command, by_library:
        wrong[read] = sum(time.sleep(0.1) or read() not in (DATA, None) for _ in range(READS))
    assert other.is_alive()
    other.kill()
    other.join()
    space.close()

verdict(
    not any(wrong.values()),
    f"wrong bytes and no error: {wrong[by_command]} of {READS} by `value get`, and {wrong[by_library]} of {READS} by Python's get",
)
