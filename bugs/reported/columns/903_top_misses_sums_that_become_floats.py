"""`top` must leave out no sum that stays, also while a worker's `--add` turns sums into floats one by one.

There are always exactly 60,000 sums, and `top` is asked for more than that. CONTROL=1 adds 2 in place of 0.5."""

from lib import *
import shardline

SUMS, AMOUNT = 60000, "2" if os.environ.get("CONTROL") == "1" else "0.5"
with Cluster(shards=8) as c, shardline.connect(c.addrs) as space:
    space.out_many(("total", f"k{i}", 1) for i in range(SUMS))
    space.out_many(("job", i) for i in range(SUMS - 1, 33000, -1))
    worker = c.spawn(
        "work",
        '("job", ?int)',
        "-j",
        2,
        "--until-done",
        "--signal-grace",
        "0s",
        "--add",
        "total:2",
        "--",
        "sh",
        "-c",
        f'printf "total\\tk$1\\t{AMOUNT}\\n"',
        stderr=subprocess.DEVNULL,
    )
    time.sleep(1)
    sizes = []
    for _ in range(10):
        r = c.cli("top", '("total", ?string, ?float)', "-n", 65536)
        assert r.returncode == 0, r.stderr
        sizes.append(len(r.stdout.splitlines()))
    assert space.count("total", str, ...)[0] == SUMS

verdict(
    set(sizes) == {SUMS},
    f"{sum(n != SUMS for n in sizes)} of 10 tops did not have the {SUMS} sums: {sizes}",
)
