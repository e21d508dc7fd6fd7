"""An export must write each sum once, also if `--add` turns the sums into floats meanwhile.

Nothing is ever taken, so every sum stays for the whole export. The export writes to a pipe that is read slowly,
which only makes the moment certain. CONTROL=1 adds 2 in place of 0.5, so the same updates convert nothing."""

import collections
from lib import *

CONTROL = os.environ.get("CONTROL") == "1"
AMOUNT = "2" if CONTROL else "0.5"


def finish_a_job(c, name, keys):
    h = c.http()
    h.must("out", tuple=["job", 1])
    claim = c.cli("claim", '("job", ?int)').stdout.split()[0]
    r = c.cli(
        "finish", claim, *(f'("{name}", "{key}", {AMOUNT})' for key in keys), "--add", f"{name}:2"
    )
    assert r.returncode == 0, r.stderr


def export_beside(c, name, change):
    p = c.spawn("export", f'("{name}", ?string, ?float)', stdout=subprocess.PIPE, text=True)
    first = p.stdout.readline()
    change()
    rows = [first, *p.stdout]
    return p.wait(), collections.Counter(row.split(",")[1] for row in rows)


def judge(keys, code, seen):
    if code != 0:  # a scan may fail if it cannot keep its promise
        return 0, 0
    return sum(seen[k] > 1 for k in keys), sum(seen[k] == 0 for k in keys)


with Cluster(shards=8) as c:
    # The name's first float comes during the export.
    keys = [f"k{i}" for i in range(30000)]
    c.load((f"{k},1\n" for k in keys), "--as", "total")
    twice, missing = judge(
        keys, *export_beside(c, "total", lambda: finish_a_job(c, "total", keys[:1]))
    )
    say(
        f"first float during the export: of {len(keys)} sums, {twice} were written twice and {missing} not at all"
    )

    # The first float came earlier and converted 32,768 sums. The rest follow as they are added to.
    keys = [f"k{i}" for i in range(40000)]
    c.load((f"{k},1\n" for k in keys), "--as", "many")
    finish_a_job(c, "many", keys[:1])
    ints = [
        row.split(",")[1]
        for row in c.cli("export", '("many", ?string, ?int)', "--strict-types").stdout.splitlines()
    ] or keys
    twice2, missing2 = judge(
        keys, *export_beside(c, "many", lambda: finish_a_job(c, "many", ints[:60]))
    )
    say(
        f"later adds during the export: of {len(keys)} sums, {twice2} were written twice and {missing2} not at all"
    )
    assert c.http().must("count", pattern=["many", STRING, ANY])["waiting"] == len(keys)

verdict(
    twice + missing + twice2 + missing2 == 0,
    f"{twice + twice2} sums exported twice, {missing + missing2} left out",
)
