"""A command with --timeout 500ms takes a tuple that has long been stored, while a script worker runs. CONTROL=1 gives the worker --ahead."""

from lib import *

with Cluster(nodes=1, shards=4) as c:
    c.http().must("out", tuples=[[name, i] for i in range(1000) for name in ("job", "res")])
    flags = ["--ahead"] if os.environ.get("CONTROL") else []
    c.spawn(
        "work", '("job", ?int)', *flags, "--", "sh", "-c", "sleep .1; printf 'res\\t%s\\n' $2", "sh"
    )
    time.sleep(3)
    codes = [c.cli("inp", '("res", ?int)', "--timeout", "500ms").returncode for _ in range(10)]
    took = sum(c.cli("inp", '("res", ?int)').took for _ in range(10))
verdict(
    not any(codes),
    f"with 1,000 matches waiting, inp exited with {codes}; ten more without a time-out took {took:.1f} s",
)
