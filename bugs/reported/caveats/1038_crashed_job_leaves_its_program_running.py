"""A job's programs end with the job, except a daemon, which has left both its parent and its session (docs/reference/persistent.md).
Each job here waits for a program that it has started with start_new_session=True, the usual way to be able to kill a tool's whole group.
The job's process is then killed, as for lack of memory. With CONTROL=1 the program stays in the job's session."""

from lib import *

with Cluster(nodes=1) as c:
    c.http().must("out", tuples=[["job", n] for n in range(4)])
    (c.dir / "worker.py").write_text(f"""
import pathlib, subprocess, shardline
def dock(job):
    tool = subprocess.Popen(["sleep", "100"], start_new_session={not os.environ.get("CONTROL")})
    pathlib.Path({str(c.dir)!r}, f"tool-{{tool.pid}}").touch()
    tool.wait()
shardline.connect().work(dock, "job", int, processes=4)
""")
    worker = subprocess.Popen([sys.executable, c.dir / "worker.py"], env=c.env)
    c.others.append(worker)
    tools = lambda: [int(p.name[5:]) for p in c.dir.glob("tool-*")]
    assert any(time.sleep(0.1) or len(tools()) == 4 for _ in range(600))
    first = tools()
    time.sleep(1)
    for pid in first:
        os.kill(int(Path(f"/proc/{pid}/stat").read_text().split()[3]), signal.SIGKILL)
    time.sleep(8)

    def runs(pid):
        try:
            return Path(f"/proc/{pid}/stat").read_text().split()[2] != "Z"
        except OSError:
            return False

    left = list(filter(runs, first))
    for pid in filter(runs, tools()):
        os.kill(pid, signal.SIGKILL)
    verdict(
        not left,
        f"{len(left)} of 4 programs still ran 8 s after their jobs had crashed, beside those jobs' next tries",
    )
