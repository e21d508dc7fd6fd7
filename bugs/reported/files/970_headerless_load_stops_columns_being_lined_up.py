"""One trial job is loaded without a header. Then two files are loaded whose headers name the same columns in two orders.
Right: the second file is lined up with the first, or refused.
CONTROL=1 leaves the trial out."""

from lib import *

with Cluster(shards=8) as c:
    if not os.environ.get("CONTROL"):
        assert c.cli("load", "--as", "job", "--no-header", input="aspirin,EGFR\n").returncode == 0
    (c.dir / "monday.csv").write_text(
        "ligand,target\n" + "".join(f"lig{i},EGFR\n" for i in range(100))
    )
    (c.dir / "tuesday.csv").write_text(
        "target,ligand\n" + "".join(f"JAK2,lig{i}\n" for i in range(100))
    )
    assert c.cli("load", c.dir / "monday.csv", "--as", "job", "--header").returncode == 0
    load = c.cli("load", c.dir / "tuesday.csv", "--as", "job", "--header")
    say(load.stderr.strip().replace(f"{c.dir}/", ""))
    right, swapped = (
        int(c.cli("count", p).stdout)
        for p in ('("job", ?string, "JAK2")', '("job", "JAK2", ?string)')
    )
    verdict(
        swapped == 0 and (right == 100 or load.returncode == 2),
        f"exit {load.returncode}; {swapped} of 100 jobs have their ligand and target swapped",
    )
