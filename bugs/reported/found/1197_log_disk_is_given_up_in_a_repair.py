"""A node's data/log is a mount point, and both copies of its catalog are damaged, so it starts afresh.
Right: it serves again (G95), with its log on the log's disk. By default `data` is also a link to a disk of its own.
With HOW=log only the log has its own disk. CONTROL=1 gives only `data` one."""

from placed import *

own_namespaces()


def moved(path):
    disk = Path(tempfile.mkdtemp(dir=os.environ.get("STRESS_DIR")))
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g,mode=700", "tmpfs", disk], check=True)
    return shutil.move(path, disk / "x")


with Cluster(shards=2) as c:
    c.http().must("out", tuple=["a", 1])
    c.kill(1, signal.SIGTERM)
    data = c.folder(1) / "data"
    log = data / "log"
    if CONTROL or os.environ.get("HOW") != "log":
        data.symlink_to(moved(data))
    if not CONTROL:
        to = moved(log)
        log.mkdir(0o700)
        subprocess.run(["mount", "--bind", to, log], check=True)
    device = log.stat().st_dev
    c.start(1)
    assert c.ready(), c.log(1)
    c.kill(1, signal.SIGTERM)
    for f in data.glob("catalog*"):
        f.write_bytes(b"x" * 100)
    for _ in range(2):
        c.start(1)
        if c.ready(15):
            verdict(
                log.stat().st_dev == device,
                f"the node serves again; its log is still on the same disk: {log.stat().st_dev == device}",
            )
        assert c.procs[1].poll() is not None
    verdict(
        False,
        f"at its second start too, the node exits: {c.log(1).splitlines()[-1].replace(str(c.dir), '')}",
    )
