"""Needs root. Workers wait out a full disk, and only a broken one exits with 4 (workers.md).
Three healthy workers of 15, 9 and 12 slots start one after another on 24 jobs. Each job puts a pose of 8 MB, works for 12 s, and puts a log.
Meanwhile another program takes the disk of 2 GiB just below its reserve, for 30 s at most: its file goes once the node warns of jobs.
Every job must count once, and every worker exit with 0, as with 0.4. With CONTROL=1 the disk is not filled."""

from lib import *

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe(
        "unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"}
    )
disk = Path(tempfile.mkdtemp(dir=os.environ.get("STRESS_DIR")))
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", disk], check=True)
with Cluster("--memory", "256MiB", nodes=1, shards=8, dirs={0: disk / "node"}) as c:
    h, runs, workers = c.http(), c.dir / "runs", []
    h.must("out", tuples=[["job", n] for n in range(24)])
    script = f"""set -e; echo $1 >>{runs}; pose=$(head -c 8000000 /dev/urandom | "{BIN}" value put -); sleep 12
        log=$(echo log $1 | "{BIN}" value put -); printf "pose\\t%s\\t%s\\t%s\\n" $1 "$pose" "$log" """
    for i in range(3):
        flags = "--jobs", (15, 9, 12)[i], "--ahead", 0, "--until-done"
        workers.append(
            c.spawn(
                "work",
                '("job", ?int)',
                *flags,
                "--",
                "sh",
                "-c",
                script,
                stderr=open(c.dir / f"w{i}.log", "w"),
            )
        )
        while h.must("count", pattern=["job", INT])["claimed"] < (15, 24, 24)[i]:
            time.sleep(0.02)
    time.sleep(8)
    if not os.environ.get("CONTROL"):
        with open(disk / "filler", "wb") as filler:
            size, end = 0, time.time() + 30
            while time.time() < end and "taken back" not in c.log(0):
                size += max(shutil.disk_usage(disk).free - (252 << 20), 0)
                os.posix_fallocate(filler.fileno(), 0, size)
                time.sleep(0.5)
        (disk / "filler").unlink()
    end = time.time() + 60
    while time.time() < end and any(w.poll() is None for w in workers):
        time.sleep(0.2)
    exits, done = (
        [w.poll() for w in workers],
        h.must("count", pattern=["pose", INT, STRING, STRING])["waiting"],
    )
    say([line[16:] for line in c.log(0).splitlines() if "disk" in line])
    for i in range(3):
        say(i, (c.dir / f"w{i}.log").read_text()[-500:])
    ran = len(runs.read_text().split())
verdict(
    exits == [0, 0, 0] and done == 24,
    f"the workers exited with {exits}; {done} results of 24 jobs, from {ran} runs",
)
