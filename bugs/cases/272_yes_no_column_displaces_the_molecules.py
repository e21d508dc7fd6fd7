"""docs/files.md: a row is a note if it "has neither the id nor the molecule that the others have",
and journal/bugs/227: "A row that has its molecule is no sum". Both rows below have their SMILES,
and lack only a value in a column of `no` that stands behind it. CONTROL=1 writes `false` for
`no`."""

import os

from harness.cluster import ANY, Cluster, say, verdict

NO = "false" if os.environ.get("CONTROL") else "no"


def table(prefix, odd):
    rows = [f"{prefix}{i},CCO{'C' * i},{NO},{i}.5" for i in range(1, 26)]
    rows.insert(12, f"{odd},c1ccccc1,,3.5")
    return "id,smiles,toxic,score\n" + "\n".join(rows) + "\n"


with Cluster(nodes=1, shards=2) as c:
    figures = []
    for name, text, options in (
        ("plain", table("", "12a"), []),
        ("skip", table("", "12a"), ["--notes", "skip"]),
        ("total", table("m", "total"), []),
    ):
        (path := c.dir / f"{name}.csv").write_text(text)
        done = c.cli("load", path, "--as", name, *options)
        say(name, done.stderr.strip())
        figures.append(
            (
                name,
                done.returncode,
                c.http().must("count", pattern=[name, ANY, ANY, ANY, ANY])["waiting"],
            )
        )
verdict(
    all(figure[1:] == (0, 26) for figure in figures),
    "; ".join(f"{name}: exit {code}, {jobs} of 26 rows" for name, code, jobs in figures),
)
