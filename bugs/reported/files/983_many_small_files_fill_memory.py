"""A folder of 10,000 small files, 4 MB in all, is loaded. One cell of one file is empty, so its column is float.
Right: load needs about as much memory as without that cell.
CONTROL=1 fills the cell."""

from lib import *

FILES, LIMIT = 10_000, 700

with Cluster(shards=8) as c:
    library = c.dir / "library"
    library.mkdir()
    for k in range(FILES):
        (library / f"part{k:05}.csv").write_text(
            "id,smiles,atoms\n" + "".join(f"{k * 100 + i},CCOCCNCC,{i}\n" for i in range(20))
        )
    with open(library / "part05000.csv", "a") as f:
        f.write("99999999,CCO,3\n" if os.environ.get("CONTROL") else "99999999,CCO,\n")
    began = time.time()
    load = subprocess.Popen(
        [BIN, "load", library, "--as", "job", "--header"], env=c.env, stderr=subprocess.DEVNULL
    )
    _, status, usage = os.wait4(load.pid, 0)
    assert status == 0 and int(c.cli("count", '("job", ?int, ?string, ?)').stdout) == FILES * 20 + 1
    peak = usage.ru_maxrss >> 10
    verdict(
        peak < LIMIT,
        f"loading {FILES} files of 20 rows took {time.time() - began:.0f} s and {peak} MiB; the limit is {LIMIT} MiB",
    )
