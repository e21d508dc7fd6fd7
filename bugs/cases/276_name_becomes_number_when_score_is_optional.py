"""docs/cli.md: "Fields of the job come back as they were". A script prints one property a line: a
score if it has one, and then the molecule's name. The names 4E46 and 2244 must stay strings, as
under 0.2, or their tries must fail. CONTROL=1 prints a score for every job."""

import os

from harness.cluster import ANY, Cluster, verdict

NAMES = ["1ABC", "2XYZ", "4E46", "2244"]
scored = 4 if os.environ.get("CONTROL") else 2
SCRIPTS = {
    "label first": r'printf "prop\tscore\t$2\t-7.5\n"; printf "prop\tname\t$2\t$3\n"',
    "labels with a digit": r'printf "prop\t$2\tpIC50\t7.5\n"; printf "prop\t$2\tPDB1\t$3\n"',
}
wrong = {}
for title, script in SCRIPTS.items():
    with Cluster(nodes=1, shards=2) as c:
        h = c.http()
        h.must("out", tuples=[["job", n, name] for n, name in enumerate(NAMES)])
        work = c.cli(
            "work",
            '("job", ?int, ?string)',
            "--until-done",
            "--",
            "sh",
            "-c",
            f"[ $2 -lt {scored} ] && {script}",
            "sh",
        )
        stored = [
            h.post("rdp", pattern=["prop", ANY, ANY, number])[1].get("tuple")
            for number in (4e46, 2244)
        ]
        if any(stored):
            wrong[title] = (stored, f"exit {work.returncode}")
verdict(not wrong, f"names that were stored as numbers: {wrong}")
