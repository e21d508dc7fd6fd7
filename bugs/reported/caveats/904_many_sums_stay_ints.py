"""With `work --add`, a field is stored as a float from its first float on, so a read with ?float finds every sum, as in release 0.3.
The first job prints a whole number for each of 40,000 molecules, and the second prints one fraction.
With CONTROL=1 there are 30,000 molecules. With OLD=1 everything is release 0.3."""

from lib import *

program = os.environ["SHARDLINE_03_BIN"] if os.environ.get("OLD") else BIN
SUMS, EACH = 30_000 if os.environ.get("CONTROL") else 40_000, 50
with Cluster(bins={i: program for i in range(3)}) as c:
    h = c.http()

    def work(script):
        r = subprocess.run(
            [
                program,
                "work",
                '("job", ?int)',
                "--jobs",
                "4",
                "--until-done",
                "--add",
                "total:2",
                "--",
                "sh",
                "-c",
                script,
                "sh",
            ],
            env=c.env,
            timeout=300,
        )
        assert r.returncode == 0

    h.must("out", tuples=[["job", n] for n in range(0, SUMS, EACH)])
    work(f"""seq $2 $(($2 + {EACH - 1})) | sed 's/.*/("total", "m&", 2)/'""")
    h.must("out", tuple=["job", 0])
    work("""echo '("total", "m0", 0.5)'""")
    floats, ints = (
        h.must("count", pattern=["total", STRING, kind])["waiting"] for kind in (FLOAT, INT)
    )
    last = h.must("rdp", pattern=["total", f"m{SUMS - 1}", FLOAT])["tuple"]
    verdict(
        floats == SUMS,
        f"rdp of the last sum gave {last}; ?float finds {floats} of {SUMS} sums, and {ints} are still ints",
    )
