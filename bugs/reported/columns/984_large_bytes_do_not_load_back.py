"""An export must load back as the same tuples. One with 600 KB of bytes, which is well within a tuple's limit, is refused.
CONTROL=1 has 500 KB."""

from lib import *
import shardline

pose = ("pose", 1, os.urandom(500_000 if os.environ.get("CONTROL") == "1" else 600_000))
failed = []
with Cluster(nodes=1, shards=4) as c, shardline.connect(c.addrs) as space:
    for ending in ("parquet", "jsonl", "csv"):
        space.empty_space("default")
        space.out(*pose)
        path = c.dir / f"poses.{ending}"
        assert c.cli("export", '("pose", ?int, ?bytes)', "--drain", "-o", path).returncode == 0
        r = c.cli("load", path)
        say(ending, r.returncode, r.stderr.strip()[-90:])
        if list(space.scan("pose", int, bytes)) != [pose]:
            failed.append(ending)

verdict(not failed, f"{len(failed)} of 3 formats did not load back {failed}")
