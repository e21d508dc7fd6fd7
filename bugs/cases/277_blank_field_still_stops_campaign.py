"""docs/cli.md: "Fields of the job come back as they were". Every job has a blank note, which the
script echoes after its score, or beside a verdict in words. The campaign must be done, as under
0.2. CONTROL=1 fills the notes."""

import os

from harness.cluster import ANY, INT, STRING, Cluster, verdict

done = {}
for line in r"result\t$2\t$3\t-7.5\t$4\n", r"result\t$2\t$3\t$4\tactive\n":
    with Cluster(nodes=1, shards=2) as c:
        h = c.http()
        h.must(
            "out",
            tuples=[["job", n, "CCO", "ok" if os.environ.get("CONTROL") else ""] for n in range(3)],
        )
        work = c.cli(
            "work",
            '("job", ?int, ?string, ?string)',
            "--until-done",
            "--",
            "sh",
            "-c",
            f'printf "{line}"',
            "sh",
        )
        done[line] = (
            h.must("count", pattern=["result", INT, STRING, ANY, ANY])["waiting"],
            f"exit {work.returncode}",
        )
verdict(all(n == 3 for n, _ in done.values()), f"done, of 3 jobs: {done}")
