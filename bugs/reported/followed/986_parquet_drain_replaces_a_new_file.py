"""A drain refuses a Parquet file that exists, and sets aside what others add to its file (C95, C98). Here a drain is killed, and before it is
run again another bag's finished drain is moved to the name, which is free. Those rows are nowhere else, and must survive under some name.
With CONTROL=1 the file is there before the first run."""

from common import *

with Cluster(shards=4) as c:
    folder = c.dir / "results"
    folder.mkdir()
    target, other = folder / "hits.parquet", c.dir / "other.parquet"
    c.load((f"{n},1.5\n" for n in range(500_000)), "--as", "hit")
    c.load((f"{n},2.5\n" for n in range(1000)), "--as", "other")
    must(c, "export", '("other", ?int, ?float)', "--drain", "-o", other)
    precious = other.read_bytes()
    command = "export", '("hit", ?int, ?float)', "--drain", "-o", target
    if not CONTROL:
        drain = c.spawn(*command)
        collected = Path(f"{target}.drain-tuples")
        for _ in range(20_000):
            if collected.exists() and collected.stat().st_size:
                break
            time.sleep(0.001)
        drain.kill()
        drain.wait()
    if target.exists():
        verdict(True, "the drain holds its name from the start")
    other.rename(target)
    r = c.cli(*command)
    say(r.stderr.strip())
    kept = any(f.read_bytes() == precious for f in folder.iterdir())
verdict(
    kept,
    f"the drain exited with {r.returncode}, and the other file's 1000 rows are {'kept' if kept else 'gone'}",
)
