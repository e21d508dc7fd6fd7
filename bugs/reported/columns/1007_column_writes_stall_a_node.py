"""Beside large writes, a light user must wait for one round, and not for their whole backlog.

Three Go clients write 192 million tuples as column blocks, while somebody waits for one particular tuple of that bag.
CONTROL=1 leaves that `rd` out, so that nothing needs the blocks' rows. Run it from the project's root."""

from lib import *

CONTROL = os.environ.get("CONTROL") == "1"
with Cluster("--memory", "1GiB", nodes=1, shards=8) as c:
    subprocess.run(
        [
            "go",
            "build",
            "-o",
            c.dir / "writer",
            shutil.copy(Path(__file__).parent / "testdata/column_writers/main.go", c.dir),
        ],
        check=True,
    )
    if not CONTROL:
        c.spawn("rd", '("cell", -1, ?int)')
    time.sleep(1)
    with Watch(c, "writes") as light:
        writers = [subprocess.Popen([c.dir / "writer", c.addrs[0]]) for _ in range(3)]
        c.others += writers
        codes = [w.wait(260) for w in writers]
assert codes == [0] * 3, codes
verdict(
    light.longest < 1.5,
    f"a light user's longest request took {light.longest:.2f} s of the {light.took:.1f} s that the writes lasted",
)
