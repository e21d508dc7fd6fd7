"""A load stops partway, and the same command line then completes it with exit 0. Right: wait ends once the jobs are done.
  removed: `load library/*.csv --file-by-file` meets a bad file, which is removed, as the manual says.
  added:   the bad file of `load library --file-by-file` is mended, and the folder has gained a file that sorts first.
CONTROL=1 only mends the bad file."""

from lib import *

JOBS = '("job", ?int, ?string)'

with Cluster(shards=8) as c:
    stuck = []
    for how in ("removed", "added"):
        assert c.cli("space", "create", how).returncode == 0
        c.env["SHARDLINE_SPACE"] = how
        library = c.dir / how
        library.mkdir()

        def write(k, end=""):
            (library / f"part{k}.csv").write_text(f"id,smiles\n{k}1,CCO\n{k}2,CCN\n{end}")

        for k in (2, 3, 5):
            write(k)
        write(4, "43,CCC,stray\n")

        def load():
            files = (
                sorted(library.glob("*.csv")) if how == "removed" else [library]
            )  # the first is what a shell makes of library/*.csv
            return c.cli(
                "load", *files, "--as", "job", "--header", "--types", "int,string", "--file-by-file"
            )

        assert load().returncode == 4
        write(4)
        if not os.environ.get("CONTROL"):
            (library / "part4.csv").unlink() if how == "removed" else write(1)
        again = load()
        assert again.returncode == 0, again.stderr
        worker = c.spawn("work", JOBS, "--until-done", "--", "true", stderr=subprocess.DEVNULL)
        wait = c.cli("wait", JOBS, "--timeout", "20s")
        say(
            how,
            "- jobs left:",
            c.cli("count", JOBS, "--json").stdout.strip(),
            "wait exits with",
            wait.returncode,
        )
        if wait.returncode != 0:
            stuck.append(how)
    verdict(
        not stuck,
        f"wait never ends after a load that succeeded, in {len(stuck)} of 2 ways: {stuck}",
    )
