# needs: pyarrow
"""A Delta table from which one row was deleted is loaded by a pattern. It must be refused, as its folder is, or give its present rows.
CONTROL=1 names the folder."""

from lib import *
import pyarrow, pyarrow.parquet, shardline

with Cluster(nodes=1) as c, shardline.connect(c.addrs) as space:
    table = c.dir / "library"
    (table / "_delta_log").mkdir(parents=True)

    def add(name, ids):
        pyarrow.parquet.write_table(
            pyarrow.table({"id": ids, "smiles": ["C" * n for n in ids]}), table / name
        )
        return {
            "add": {
                "path": name,
                "partitionValues": {},
                "size": (table / name).stat().st_size,
                "modificationTime": 1,
                "dataChange": True,
            }
        }

    def commit(n, *actions):
        (table / f"_delta_log/{n:020}.json").write_text(
            "".join(json.dumps(a) + "\n" for a in actions)
        )

    schema = {
        "type": "struct",
        "fields": [
            {"name": n, "type": t, "nullable": True, "metadata": {}}
            for n, t in (("id", "long"), ("smiles", "string"))
        ],
    }
    facts = {
        "id": "1",
        "format": {"provider": "parquet", "options": {}},
        "schemaString": json.dumps(schema),
        "partitionColumns": [],
        "configuration": {},
    }
    commit(
        0,
        {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}},
        {"metaData": facts},
        add("part-00000-a.parquet", [1, 2, 3, 4, 5]),
    )
    commit(
        1,
        {"remove": {"path": "part-00000-a.parquet", "dataChange": True}},
        add("part-00000-b.parquet", [1, 3, 4, 5]),
    )
    r = c.cli("load", table if os.environ.get("CONTROL") else f"{table}/*.parquet", "--as", "job")
    ids = sorted(t[1] for t in space.scan("job", int, str))
verdict(
    ids == ([] if r.returncode else [1, 3, 4, 5]),
    f"load exited with {r.returncode} and wrote the jobs {ids}; the table has [1, 3, 4, 5]",
)
