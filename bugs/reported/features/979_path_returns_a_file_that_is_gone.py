"""No cached file is removed "within a minute of its use" (concepts.md, "The cache"). A cache has room for one model, which was last used
65 s ago. One job asks for that model's path, and another job for a second value's just after. Both paths must exist.
This is tried in six caches, through Python and the command line. With CONTROL=1 the second job starts when the first has its path."""

from lib import *
from concurrent.futures import ThreadPoolExecutor
import shardline

with Cluster(nodes=1, shards=8) as c:
    space, pool = shardline.connect(c.addrs), ThreadPoolExecutor(2)
    model, other = space.put(os.urandom(200_000_000)), space.put(os.urandom(30_000_000))

    def use_cache(n):
        for env in (os.environ, c.env):
            env.update(SHARDLINE_CACHE=str(c.dir / f"cache{n}"), SHARDLINE_CACHE_GIB="0.2")

    def command(ref):
        r = c.cli("value", "path", ref)
        assert r.returncode == 0, r.stderr
        return r.stdout.strip()

    for n in range(6):
        use_cache(n)
        space.path(model)
    time.sleep(65)
    gone = {"Python": 0, "command": 0}
    for n in range(6):
        use_cache(n)
        name, path = ("Python", space.path) if n % 2 else ("command", command)
        first = pool.submit(path, model)
        first.result() if os.environ.get("CONTROL") else time.sleep(0.04)
        second = pool.submit(path, other)
        second.result()
        gone[name] += not os.path.exists(first.result())
verdict(
    not any(gone.values()),
    f"paths that named no file: {gone['Python']} of 3 from Python, {gone['command']} of 3 from the command",
)
