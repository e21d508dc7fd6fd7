"""Each plate has a folder with a ligands.csv, whose first row is the same control. A load with --file-by-file stops at a bad row.
Right: once the row is mended, the same command completes the load.
CONTROL=1 has no bad row, so the first run loads the same folder whole."""

from lib import *

JOBS = '("job", ?string, ?string)'

with Cluster(shards=8) as c:

    def write(k, end=""):
        (c.dir / f"plates/plate{k}").mkdir(parents=True, exist_ok=True)
        (c.dir / f"plates/plate{k}/ligands.csv").write_text(
            "name,smiles\nDMSO,CS(C)=O\n" + "".join(f"L{k}-{i},CCO\n" for i in range(99)) + end
        )

    load = lambda *more: c.cli(
        "load",
        c.dir / "plates",
        "--as",
        "job",
        "--header",
        "--types",
        "string,string",
        "--file-by-file",
        *more,
    )
    count = lambda: int(c.cli("count", JOBS).stdout)
    for k in range(10):
        write(k)
    if not os.environ.get("CONTROL"):
        write(5, "L5-99,CCO,stray\n")
        assert load().returncode == 4
        write(5)
    again = load()
    loaded = count()
    if again.returncode:
        say(again.stderr.strip().replace(f"{c.dir}/", ""))
        say(
            "with --again, as that advises: exit",
            load("--again").returncode,
            "and",
            count(),
            "jobs",
        )
    verdict(
        again.returncode == 0 and loaded == 1000,
        f"the load of the mended folder exits with {again.returncode}, and has {loaded} of 1000 rows",
    )
