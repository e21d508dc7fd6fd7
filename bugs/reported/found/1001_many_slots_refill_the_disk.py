"""Needs root. A drain lets a campaign write more than the disks hold, and workers wait out a full disk (guides/results.md, workers.md).
The disk has 400 MiB. 150 jobs each put a pose of 10 MB, and a drain with --values --follow takes each pose out as soon as it appears.
A third of the campaign must end within 90 s. With CONTROL=1 the worker has 2 slots, and not 64."""

from lib import *

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe(
        "unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"}
    )
disk = Path(tempfile.mkdtemp(dir=os.environ.get("STRESS_DIR")))
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk], check=True)
with Cluster("--memory", "256MiB", nodes=1, shards=8, dirs={0: disk / "node"}) as c:
    h = c.http()
    c.cli("space", "create", "other")
    h.must("out", tuples=[["job", n] for n in range(150)])
    drain = c.spawn(
        "export",
        '("pose", ?int, ?string)',
        "--drain",
        "--follow",
        "--every",
        "1s",
        "-o",
        f"{c.dir}/results/",
        "--values",
        c.dir / "poses",
    )
    script = f'set -e; ref=$(head -c 10000000 /dev/urandom | "{BIN}" value put -); printf "pose\\t%s\\t%s\\n" "$1" "$ref"'
    worker = c.spawn(
        "work",
        '("job", ?int)',
        "--jobs",
        2 if os.environ.get("CONTROL") else 64,
        "--until-done",
        "--",
        "sh",
        "-c",
        script,
    )
    try:
        worker.wait(90)
    except subprocess.TimeoutExpired:
        pass
    time.sleep(2)
    assert drain.poll() is None
    left = h.must("count", pattern=["job", INT])
    left = left["waiting"] + left["claimed"] + left["parked"]
    listed = len(c.cli("value", "list").stdout.splitlines())
    size = (
        next(s["bytes"] for s in h.call("GET", "/v1/spaces")[1]["spaces"] if s["name"] == "default")
        if left
        else 0
    )
    other = h.post("out", "other", tuple=["note", 1])[0]
verdict(
    left <= 100,
    f"{left} of 150 jobs are left; the space holds {size >> 20} MiB, and lists {listed} values; an out in another space gets status {other}",
)
