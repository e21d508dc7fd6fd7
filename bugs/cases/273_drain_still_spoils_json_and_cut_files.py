"""docs/files.md: a drain "adds to the end of an existing text file of the same kind, and refuses
any other: one that is not UTF-8, or has another format, delimiter or number of columns, or a header
other than --names". Each file here must be refused, with the results left in the space. CONTROL=1
uses files of the drain's own kind, which must be added to and load afterwards."""

import os

from harness.cluster import Cluster, say, verdict

CONTROL, NAMES = os.environ.get("CONTROL"), ["--names", "kind,id,smiles,score"]
ROW, HEADER = '["r",1,"CCN",2.5]\n', "kind,id,smiles,score\n"
FILES = {  # name: (options, the text of another kind, the text of the same kind)
    "narrower.jsonl": ([], '["r",1]\n["r",2]\n', ROW),
    "other_keys.jsonl": (
        NAMES,
        '{"id":1,"name":"x","energy":2.5}\n',
        '{"kind":"r","id":1,"smiles":"CCN","score":2.5}\n',
    ),
    "other_header.csv": (NAMES, "a,b,c,d\n", HEADER),
    "bars.csv": (NAMES, "kind|id|smiles|score\n", HEADER),
    "open_quote.csv": (
        NAMES,
        HEADER + 'r,1,CCN,2.5\nr,2,"InChI=1S/C2H6O/c1-2-3/h3H,',
        HEADER + "r,1,CCN,2.5\n",
    ),
}
with Cluster(nodes=1, shards=2) as c:
    wrong = []
    for n, (name, (options, other, same)) in enumerate(FILES.items()):
        (path := c.dir / name).write_text(same if CONTROL else other)
        c.http().must("out", tuples=[[f"r{n}", i, "CCO", -7.5] for i in range(10)])
        drain = c.cli("export", f'("r{n}", ?int, ?string, ?float)', "--drain", "-o", path, *options)
        load = c.cli("load", path, "--as", f"back{n}")
        say(
            name,
            "drain: exit",
            drain.returncode,
            "| load: exit",
            load.returncode,
            load.stderr.strip()[-100:],
        )
        if (drain.returncode or load.returncode) if CONTROL else drain.returncode == 0:
            wrong.append(name)
verdict(
    not wrong,
    f"{len(wrong)} of {len(FILES)} files were {'refused' if CONTROL else 'added to with exit 0'}: {wrong}",
)
