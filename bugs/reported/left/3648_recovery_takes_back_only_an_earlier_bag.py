"""Two bags are drained into one text file. A recovery then takes the first bag's shard back, and leaves the second's alone.
Expected (files.md): the file holds each tuple once, so a later drain refuses a cluster that would give some rows again.
What happened: it exits with 0, and the first bag's rows are there twice. CONTROL=1 drains that bag last, which is refused."""

from placed import *

with Cluster(nodes=5, shards=8) as c:
    loss, file = Loss(c), c.dir / "results.csv"
    names = [name_on(c, loss.back, "docked", INT), name_on(c, loss.sound, "scored", INT)]
    for name in names:
        c.http(3).must("out", tuples=[[name, n] for n in range(100)])

    def drain(name):
        return c.cli("export", f'("{name}", ?int)', "--drain", "-o", file)

    with loss:
        for name in reversed(names) if CONTROL else names:
            drain(name).check_returncode()
    assert count(c, 3, names[0], INT)["waiting"] == 100, "the recovery has taken nothing back"
    again, rows = drain(names[0]), len(file.read_text().split())
    print(again.stderr)
verdict(rows == 200, f"the later drain exits with {again.returncode}; 200 results have {rows} rows")
