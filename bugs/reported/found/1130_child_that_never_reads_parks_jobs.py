"""A child says ready, and dies 0.4 s later without ever reading its socket. Release 0.4 exits with 4 after three starts,
and charges no job (C41: an exit between jobs costs nothing). CONTROL=1 has it die before its ready."""

from common import *

N = int(os.environ.get("N", 2))
with Cluster(nodes=1, shards=2) as c:
    add(c, N)
    ready = "" if CONTROL else """echo '{"type":"ready","version":1}' >&3"""
    w = work(
        c,
        "--persistent",
        "-j",
        2,
        "--until-done",
        "--",
        script(c, f"echo >> starts\n{ready}\nsleep 0.4; exit 1"),
    )
    try:
        code = w.wait(50)
    except subprocess.TimeoutExpired:
        code = None
    jobs, starts = count(c, JOBS), len((c.dir / "starts").read_text())
verdict(code == 4 and jobs["parked"] == 0, f"exit {code} after {starts} starts, jobs {jobs}")
