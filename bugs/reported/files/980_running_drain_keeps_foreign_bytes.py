"""Another program appends to a file while a drain is writing it. Its buffer ends in the middle of a line, as buffers do.
Right: each drained tuple is a row of its own, and the drain reports the other bytes with exit 4.
CONTROL=1 appends nothing."""

from lib import *

ROWS = 3_000_000

with Cluster(shards=8) as c:
    c.load((f"{n},-7.5\n" for n in range(ROWS)), "--as", "result")
    path = c.dir / "results.csv"
    drain = c.spawn(
        "export", '("result", ?int, ?float)', "--drain", "-o", path, stdout=subprocess.DEVNULL
    )
    for _ in range(20_000):
        if path.exists() and path.stat().st_size:
            break
        time.sleep(0.001)
    control = os.environ.get("CONTROL")
    if not control:
        with open(path, "a") as other:
            other.write("result,9000001,-8.25\nresult,90000")
    assert drain.poll() is None, "the drain ended too soon"
    code = drain.wait(100)
    sound = sum(1 for line in open(path) if re.fullmatch(r"result,\d+,-7\.5\n", line))
    aside = len(list(c.dir.glob("results.csv.set-aside-*")))
    verdict(
        sound == ROWS and code == (0 if control else 4),
        f"exit {code}, {aside} files set aside, and {sound} of {ROWS} drained tuples are sound rows",
    )
