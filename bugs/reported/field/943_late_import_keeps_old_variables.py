"""A function imports one of the program's modules in its body. Each call must see the variables as they were at its submit.
CONTROL=1 has the program import that module too."""

from lib import *
import shardline


def count_hits(scores):
    import hit_filter

    return hit_filter.count(scores)


with Cluster(nodes=1) as c:
    (c.dir / "run_settings.py").write_text("CUTOFF = 0\n")
    (c.dir / "hit_filter.py").write_text(
        "import run_settings\ndef count(scores): return sum(s < run_settings.CUTOFF for s in scores)\n"
    )
    sys.path.insert(0, str(c.dir))
    import run_settings

    if os.environ.get("CONTROL"):
        import hit_filter
    with shardline.connect(c.addrs) as space, space.executor(processes=1) as executor:
        got = []
        for cutoff in 2, 4, 6, 8:
            run_settings.CUTOFF = cutoff
            got.append(executor.submit(count_hits, list(range(10))).result(60))
verdict(got == [2, 4, 6, 8], f"four cutoffs gave {got} hits, and should give [2, 4, 6, 8]")
