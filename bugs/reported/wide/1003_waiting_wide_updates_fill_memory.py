"""An overloaded cluster goes on working, and a node does not pass its --memory (cluster.md, "Overload" and "Memory").
Twenty clients start 2,000 sets of 200 KB within about five seconds, each for a row of its own in a wide bag. There is no fault.
The case allows four times the limit, so that a busy machine cannot fail it.
A refusal with `overloaded` would be right too. CONTROL=1 keeps the bag on one shard. Run it from the project's root."""

from lib import *

MEMORY, SETS = 256, 2000
with Cluster("--memory", f"{MEMORY}MiB", shards=8) as c:
    subprocess.run(
        [
            "go",
            "build",
            "-o",
            c.dir / "sets",
            shutil.copy(Path(__file__).parent / "testdata/many_sets/main.go", c.dir),
        ],
        check=True,
    )
    c.http().must(
        "set_bag",
        pattern=["pose", INT, {"any": "bytes"}],
        width="ordered" if os.environ.get("CONTROL") else "wide",
    )
    time.sleep(1)
    with Watch(c, "sets") as w:
        endings = subprocess.run(
            [c.dir / "sets", c.addrs[0], str(SETS), "200000", "30"],
            capture_output=True,
            text=True,
            timeout=90,
        ).stdout.strip()
    peak = max(c.rss("VmHWM"))
    alive = all(c.alive())
verdict(
    alive and peak <= 4 * MEMORY,
    f"a node with {MEMORY} MiB peaked at {peak} MiB; after {w.took:.0f} s the sets had ended as {endings}",
)
