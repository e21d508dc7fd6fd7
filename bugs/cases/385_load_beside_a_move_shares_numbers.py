"""No move gives two rows of a space one number (docs/files.md; bug 299). Numbered jobs are moved
into a space while another file is loaded there. The two start up to 40 ms apart, in many pairs of
spaces. CONTROL=1 loads after the move."""

import os
import time

from harness.cluster import INT, STRING, Cluster, threads, verdict

TRIES, ROWS = 100, 10
with Cluster(nodes=3, shards=4) as c:

    def load(name, space):
        return c.cli("load", c.dir / f"{name}.smi", "--as", "job", "--number", "--space", space)

    def move(n):
        jobs = '("job", ?int, ?string, ?string)'
        return c.cli("move", jobs, "--space", f"staging{n}", "--to-space", f"screen{n}")

    def race(n):
        def start(i):
            time.sleep(n % 40 / 1000 * i)
            runs.append(move(n) if i else load("second", f"screen{n}"))

        runs = []
        if os.environ.get("CONTROL"):
            return [move(n), load("second", f"screen{n}")]
        threads(2, start)
        return runs

    for name, atom in ("first", "O"), ("second", "N"):
        rows = (f"{'C' * n}{atom} {name}{n}\n" for n in range(1, ROWS + 1))
        (c.dir / f"{name}.smi").write_text("".join(rows))
    for n in range(TRIES):
        c.cli("space", "create", f"staging{n}")
        c.cli("space", "create", f"screen{n}")
        assert load("first", f"staging{n}").returncode == 0
        codes = [run.returncode for run in race(n)]
        jobs = c.http().must("scan", f"screen{n}", pattern=["job", INT, STRING, STRING])["tuples"]
        numbers = {job[1] for job in jobs}
        if len(numbers) < len(jobs):
            break
    verdict(
        len(numbers) == len(jobs),
        f"in try {n + 1}, {len(jobs)} jobs have {len(numbers)} numbers; the exit codes are {codes}",
    )
