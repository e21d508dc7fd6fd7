"""A bag with equal tuples is drained to a folder now and then, and that folder is loaded into an empty space with one command.
Right: the space has the tuples that were drained, which are also those that --dry-run prints.
CONTROL=1 gives each tuple a number of its own."""

import collections, random
from lib import *

HITS = '("hit", ?string, ?int)'

with Cluster(shards=8) as c:
    random.seed(1)
    folder, written = f"{c.dir}/hits/", []
    for _ in range(40):
        some = [
            [
                "hit",
                random.choice(["EGFR", "JAK2", "BRAF"]),
                len(written) + i if os.environ.get("CONTROL") else 1,
            ]
            for i in range(random.randint(1, 4))
        ]
        assert c.cli("out", *map(json.dumps, some)).returncode == 0
        written += some
        assert (
            c.cli(
                "export", HITS, "--drain", "--names", "kind,target,count", "-o", folder
            ).returncode
            == 0
        )
    assert c.cli("space", "create", "copy").returncode == 0
    preview = c.cli("load", folder, "--dry-run").stdout.splitlines()
    load = c.cli("load", folder, "--space", "copy")
    got = [
        json.loads(line)
        for line in c.cli("scan", HITS, "--json", "--space", "copy").stdout.splitlines()
    ]
    say(
        "drained:",
        dict(collections.Counter(t[1] for t in written)),
        "loaded:",
        dict(collections.Counter(t[1] for t in got)),
    )
    verdict(
        sorted(got) == sorted(written),
        f"{len(written)} tuples were drained, --dry-run prints {len(preview)}, and load stores {len(got)} with exit {load.returncode}",
    )
