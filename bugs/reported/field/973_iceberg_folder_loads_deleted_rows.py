# needs: pyarrow
"""The data folder of an Iceberg table from which one row was deleted must be refused, as a Delta table is.
The table is a mock with the real layout. CONTROL=1 has only the present file, and no metadata."""

from lib import *
import pyarrow, pyarrow.parquet, shardline, uuid

with Cluster(nodes=1) as c, shardline.connect(c.addrs) as space:
    table = c.dir / "library"
    (table / "data").mkdir(parents=True)

    def add(ids):
        pyarrow.parquet.write_table(
            pyarrow.table({"id": ids, "smiles": ["C" * n for n in ids]}),
            table / f"data/00000-0-{uuid.uuid4()}.parquet",
        )

    add([1, 3, 4, 5])
    if not os.environ.get("CONTROL"):
        add([1, 2, 3, 4, 5])
        (table / "metadata").mkdir()
        facts = {
            "format-version": 2,
            "table-uuid": str(uuid.uuid4()),
            "location": table.as_uri(),
            "snapshots": [],
        }
        for n in 1, 2:
            manifests = table / f"metadata/snap-{n}-0-{uuid.uuid4()}.avro"
            manifests.write_bytes(b"Obj\x01")
            facts["snapshots"].append({"snapshot-id": n, "manifest-list": manifests.as_uri()})
            (table / f"metadata/{n:05}-{uuid.uuid4()}.metadata.json").write_text(
                json.dumps({**facts, "current-snapshot-id": n})
            )
    r = c.cli("load", table / "data", "--as", "job")
    ids = sorted(t[1] for t in space.scan("job", int, str))
verdict(
    ids == ([] if r.returncode else [1, 3, 4, 5]),
    f"load exited with {r.returncode} and wrote the jobs {ids}; the table has [1, 3, 4, 5]",
)
