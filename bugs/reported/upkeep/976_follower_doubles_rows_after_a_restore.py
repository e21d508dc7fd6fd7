"""A drain that follows results into a folder must not write rows twice when the cluster is replaced by an older backup.
It may refuse that cluster, as a drain to one file does. CONTROL=1 takes the backup after the rows were drained."""

from lib import *
import pyarrow.parquet

ROWS = 1000

with Cluster("--memory", "256MiB", shards=8) as c:
    folder = c.dir / "results"

    def rows():
        return [
            n
            for part in folder.glob("part-*.parquet")
            for n in pyarrow.parquet.read_table(part).column(1).to_pylist()
        ]

    def follow():
        return c.spawn(
            "export",
            '("result", ?int, ?float)',
            "--drain",
            "--follow",
            "--every",
            "1s",
            "-o",
            f"{folder}/",
        )

    def backup():
        assert c.cli("backup", c.dir / "backup").returncode == 0

    c.http().must("out", tuples=[["result", n, n + 0.5] for n in range(ROWS)])
    if not os.environ.get("CONTROL"):
        backup()
    drain = follow()
    for _ in range(200):
        if len(rows()) == ROWS:
            break
        time.sleep(0.1)
    assert len(rows()) == ROWS
    if os.environ.get("CONTROL"):
        backup()
    time.sleep(1)

    for i in range(
        3
    ):  # The cluster is lost while the drain runs, and is restored as docs/guides/backup.md says.
        c.kill(i)
        shutil.rmtree(c.folder(i))
    drain.kill()
    drain.wait()
    assert c.cli("restore", c.dir / "backup", "--data", c.folder(0)).returncode == 0
    for i in range(3):
        c.start(
            i,
            "--listen",
            c.addrs[i],
            "--memory-dir",
            c.dir / f"new{i}",
            *(["--join", c.addrs[0]] if i else []),
            *c.flags,
        )
    assert c.ready(60)

    drain = follow()
    time.sleep(5)
    drain.terminate()
    code, found = drain.wait(30), rows()
    verdict(
        sorted(found) == list(range(ROWS)),
        f"the drain exits with {code}, and its folder has {len(found)} rows for {ROWS} results",
    )
