"""A load with --again is killed partway. One row is added to the file, and the same command is run again.
Right: the copy is completed, so each row is there once; or the command is refused and adds nothing.
CONTROL=1 adds no row."""

from lib import *

JOBS, ROWS = '("job", ?int)', 4_000_000

with Cluster(shards=8) as c:
    path = c.dir / "jobs.csv"
    path.write_text("".join(f"{n}\n" for n in range(ROWS)))
    command = ["load", path, "--as", "job", "--no-header"]
    count = lambda pattern=JOBS: int(c.cli("count", pattern).stdout)
    assert (
        c.cli(*command).returncode == 0 and c.cli("cancel", JOBS).returncode == 0
    )  # the first campaign is over
    load = c.spawn(*command, "--again")
    for _ in range(5000):
        if count() > ROWS // 10:
            break
    load.kill()
    load.wait()
    time.sleep(1)
    partial = count()
    assert 0 < partial < ROWS, "the load was not interrupted"
    if not os.environ.get("CONTROL"):
        with open(path, "a") as f:
            f.write(f"{ROWS}\n")
        ROWS += 1
    again = c.cli(*command, "--again")
    verdict(
        count() == (partial if again.returncode else ROWS),
        f"{partial} rows were written before the kill; the rerun exits with {again.returncode}, and leaves {count()} jobs for {ROWS} rows",
    )
