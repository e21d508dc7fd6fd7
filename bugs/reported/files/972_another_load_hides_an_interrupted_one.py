"""A script loads a library part by part. The load of one part is killed while it checks its input, and the next part loads.
Right: the killed load still holds back wait, since none of its rows were written and nobody gave it up.
  pipe:  each part comes through a pipe, as in `zcat $part | shardline load --as job`.
  files: each command names a file of controls and then its own part.
CONTROL=1 loads the next part before the other is started and killed."""

import bz2, random
from lib import *

JOBS = '("job", ?int, ?string)'


def rows(first, count):
    return "".join(f"{n},CCOCCN\n" for n in range(first, first + count))


with Cluster(shards=8) as c:
    (c.dir / "controls.csv").write_text(rows(0, 2))
    (c.dir / "part1.csv.bz2").write_bytes(bz2.compress(rows(1000, 200_000).encode()) * 100)
    (c.dir / "part2.csv").write_text(rows(100, 10))
    flags, hidden = ["--as", "job", "--no-header"], []
    for how in ("pipe", "files"):
        assert c.cli("space", "create", how).returncode == 0
        c.env["SHARDLINE_SPACE"] = how
        listed = lambda: (
            ("stdin" if how == "pipe" else "controls.csv") in c.cli("status", "--space", how).stdout
        )

        def killed_load():
            files = [] if how == "pipe" else [c.dir / "controls.csv", c.dir / "part1.csv.bz2"]
            load = c.spawn("load", *files, *flags, stdin=subprocess.PIPE, text=True)
            if how == "pipe":
                load.stdin.write(rows(1000, 200_000))
                load.stdin.flush()
            time.sleep(1.5)
            load.kill()
            load.wait()
            assert load.returncode == -9 and listed()

        def next_load():
            done = (
                c.cli("load", *flags, input=rows(100, 10))
                if how == "pipe"
                else c.cli("load", c.dir / "controls.csv", c.dir / "part2.csv", *flags)
            )
            assert done.returncode == 0, done.stderr

        for step in (
            (next_load, killed_load) if os.environ.get("CONTROL") else (killed_load, next_load)
        ):
            step()
        assert c.cli("count", '("job", ?int>=1000, ?string)').stdout == "0\n"
        c.spawn("work", JOBS, "--", "true", stderr=subprocess.DEVNULL)
        wait = c.cli("wait", JOBS, "--timeout", "6s")
        say(
            how, "- status lists the killed load:", listed(), "and wait exits with", wait.returncode
        )
        if wait.returncode == 0:
            hidden.append(how)
    verdict(
        not hidden,
        f"wait succeeds although a killed load never wrote its rows, in {len(hidden)} of 2 ways: {hidden}",
    )
