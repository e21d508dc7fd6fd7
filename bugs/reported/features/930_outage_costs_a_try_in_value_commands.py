"""No outage "costs a job a try" (workers.md, "Outages"). Two scripts use values as the docking guide does: one calls
`shardline value path` for a receptor that is cached already, and one calls `shardline value put` for its pose.
All servers are down for 40 s meanwhile. With --tries 1, a lost try shows as a parked job. With CONTROL=1 the scripts only print their results."""

from lib import *

with Cluster(shards=4) as c:
    c.env["SHARDLINE_CACHE"] = str(c.dir / "cache")
    (c.dir / "file").write_bytes(os.urandom(100_000))
    receptor = c.cli("value", "put", c.dir / "file").stdout.strip()
    assert c.cli("value", "path", receptor).returncode == 0
    uses = (
        ""
        if os.environ.get("CONTROL")
        else f'if [ "$2" = 1 ]; then "{BIN}" value path {receptor}; else "{BIN}" value put file; fi >/dev/null'
    )
    (c.dir / "dock.sh").write_text(
        f'set -eu\ncd "{c.dir}"\nif [ "$2" -le 2 ]; then touch started$2; until [ -e go ]; do sleep 0.1; done; fi\n{uses}\nprintf "result\\t%s\\n" "$2"\n'
    )
    c.http().must(
        "out", tuples=[["job", n] for n in range(40, 0, -1)]
    )  # The outage meets the last two.
    worker = c.spawn(
        "work",
        '("job", ?int)',
        "--jobs",
        2,
        "--tries",
        1,
        "--until-done",
        "--",
        "sh",
        c.dir / "dock.sh",
        stderr=subprocess.DEVNULL,
    )
    for _ in range(200):
        if len(list(c.dir.glob("started*"))) == 2:
            break
        time.sleep(0.1)
    time.sleep(3)
    for i in range(3):
        c.kill(i)
    (c.dir / "go").touch()
    time.sleep(40)
    for i in range(3):
        c.start(i)
    assert c.ready()
    worker.wait(60)
    print(c.cli("parked", "list", '("job", ?int)').stdout)
    parked = c.http().must("count", pattern=["job", INT])["parked"]
    results = c.http().must("count", pattern=["result", INT])["waiting"]
verdict(
    parked == 0 and results == 40,
    f"after an outage of 40 s: {results} of 40 results, {parked} jobs parked, and the worker exited with {worker.returncode}",
)
