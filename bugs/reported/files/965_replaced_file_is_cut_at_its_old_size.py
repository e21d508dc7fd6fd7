"""A longer version of a folder's last file is renamed into place, as rsync does, while load still checks the earlier files.
Right: the load fails with no row of the new version, or it loads one whole version.
CONTROL=1 replaces the file before the load starts."""

import bz2
from lib import *

OLD = {(90_000_000 + i, "CCOCCNCCCC") for i in range(1000)}
NEW = {(91_000_000 + i, "c1ccccc1CCOCCNCCCCCl") for i in range(2000)}


def table(rows):
    return "id,smiles\n" + "".join(f"{n},{smiles}\n" for n, smiles in sorted(rows))


with Cluster(shards=8) as c:
    library = c.dir / "library"
    library.mkdir()
    for k in range(16):
        (library / f"part{k:02}.csv.bz2").write_bytes(
            bz2.compress(table((k * 1_000_000 + i, "CCOCCNCC") for i in range(150_000)).encode(), 1)
        )
    (library / "part99.csv").write_text(table(OLD) + "90001000,CCCCCCCCCCCC\n")
    OLD.add((90_001_000, "CCCCCCCCCCCC"))
    (library / ".part99.csv.new").write_text(table(NEW))
    replace = lambda: (library / ".part99.csv.new").rename(library / "part99.csv")
    if os.environ.get("CONTROL"):
        replace()
    load = c.spawn(
        "load",
        library,
        "--as",
        "job",
        "--header",
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
    )
    if not os.environ.get("CONTROL"):
        for _ in range(500):  # status lists a load once it has begun
            if "part00" in c.cli("status").stdout:
                break
        replace()
    said = load.communicate(timeout=120)[1].splitlines()
    say("load exits with", load.returncode, "and ends with:", said[-1])
    got = {
        tuple(json.loads(line)[1:])
        for line in c.cli("scan", '("job", ?int>=90000000, ?string)', "--json").stdout.splitlines()
    }
    invented = got - OLD - NEW
    ok = got in (OLD, NEW) if load.returncode == 0 else got <= OLD
    verdict(
        ok,
        f"exit {load.returncode} with {len(got & NEW)} of the new file's {len(NEW)} rows; jobs that are in neither version: {sorted(invented)}",
    )
