"""A node's `data` is a link to another disk (MOUNT=1: a mount point), and one byte of a stored table goes bad.
Right: the node repairs itself, and serves again (G95). CONTROL=1 leaves `data` on the disk of its folder."""

from lib import *
import base64

if not os.environ.get("IN_NS"):
    os.execvpe(
        "unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IN_NS": "1"}
    )
disk = Path(tempfile.mkdtemp(dir=os.environ.get("STRESS_DIR")))
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g,mode=700", "tmpfs", disk], check=True)

with Cluster(
    "--log-size",
    "4MiB",
    shards=4,
    bins={i: os.environ["SHARDLINE_03_BIN"] for i in range(3)} if os.environ.get("OLD") else None,
) as c:
    data = c.folder(0) / "data"
    if not os.environ.get("CONTROL"):
        c.kill(0, signal.SIGTERM)
        shutil.move(data, disk / "data")
        if os.environ.get("MOUNT"):
            data.mkdir(0o700)
            subprocess.run(["mount", "--bind", disk / "data", data], check=True)
        else:
            data.symlink_to(disk / "data")
        c.start(0)
        assert c.ready(), c.log(0)
    for n in range(60):
        c.http().must(
            "out", tuple=[f"r{n % 16}", {"bytes": base64.b64encode(os.urandom(1 << 19)).decode()}]
        )
    time.sleep(2)
    c.kill(0, signal.SIGTERM)
    table = max((data / "store").glob("*.sst"), key=lambda f: f.stat().st_size)
    with open(table, "r+b") as f:
        f.seek(table.stat().st_size // 2)
        byte = f.read(1)[0]
        f.seek(-1, 1)
        f.write(bytes([byte ^ 1]))
    c.start(0)
    end = time.time() + 90
    while "store is damaged" not in c.log(0) and time.time() < end:
        for n in range(16):
            c.http(1).post("scan", pattern=[f"r{n}", {"any": "bytes"}], timeout_ms=2000)
        c.cli("backup", c.dir / "backup")
        shutil.rmtree(c.dir / "backup", ignore_errors=True)
        time.sleep(1)
    assert "store is damaged" in c.log(0), "the damage was not noticed"
    time.sleep(2)
    repaired = c.ready(10)
    if not repaired and c.procs[0].poll() is not None:
        say("the node has exited with", c.procs[0].returncode)
        c.start(0)
        time.sleep(5)
    verdict(
        repaired,
        "the node has repaired itself"
        if repaired
        else f"started again, its exit code is {c.procs[0].poll()}: {c.log(0).splitlines()[-1].replace(str(c.dir), '')}",
    )
