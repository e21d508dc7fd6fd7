""" "No outage, overload or full disk ends a loop, or costs a job a try", and "finished jobs keep their results meanwhile"
(docs/reference/workers.md). That must hold for a worker with --time-limit, which the manual tells everyone to give. A job succeeds
while the node's disk is full for 90 s. With FULL_FOR=400, or TRIES=1, it ends up parked.
With CONTROL=1 there is no time limit. With OLD=1 everything is release 0.3. Needs root, to mount a small tmpfs."""

from lib import *

if not os.environ.get("IN_NS"):
    os.execvpe(
        "unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IN_NS": "1"}
    )
program = os.environ["SHARDLINE_03_BIN"] if os.environ.get("OLD") else BIN
TRIES, FULL_FOR = os.environ.get("TRIES", "5"), int(os.environ.get("FULL_FOR", 90))
small = Path(tempfile.mkdtemp(dir=os.environ.get("STRESS_DIR")))
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=755", "t", small], check=True)
try:
    with Cluster(nodes=1, shards=4, dirs={0: small / "d"}, bins={0: program}) as c:
        h = c.http()
        h.must("out", tuple=["job", 1])
        limit = [] if os.environ.get("CONTROL") else ["--time-limit", "10s"]
        script = f"""echo $SHARDLINE_FAILURES >> {c.dir}/runs; until test -e {c.dir}/full; do sleep 0.05; done; echo '("result", 1, -7.5)'"""
        worker = subprocess.Popen(
            [
                program,
                "work",
                '("job", ?int)',
                "--until-done",
                "--tries",
                TRIES,
                *limit,
                "--",
                "sh",
                "-c",
                script,
            ],
            env=c.env,
        )
        c.others.append(worker)
        for _ in range(400):
            if (c.dir / "runs").exists():
                break
            time.sleep(0.05)
        with open(small / "filler", "wb") as f:
            os.posix_fallocate(f.fileno(), 0, shutil.disk_usage(small).free - (80 << 20))
        assert any(
            time.sleep(0.05) or h.post("out", tuple=["probe"])[0] == 429 for _ in range(80)
        ), "the disk never counted as full"
        (c.dir / "full").touch()
        time.sleep(FULL_FOR)
        (small / "filler").unlink()
        code, h = worker.wait(40), c.http()
        results, parked = (
            h.must("count", pattern=["result", INT, FLOAT])["waiting"],
            h.must("parked", pattern=["job", INT])["jobs"],
        )
        runs = (c.dir / "runs").read_text().split()
        verdict(
            results == 1 and runs == ["0"],
            f"the worker exited with {code}; the job ran with {runs} earlier failures; {results} results; parked: {parked}",
        )
finally:
    subprocess.run(["umount", "-l", small])
    shutil.rmtree(small, ignore_errors=True)
