"""Two loads share a name. One is interrupted and given up with --abandon, as the manual says, while the other is still writing.
Right: workers with --until-done stay until the running load is done, and do all its jobs.
CONTROL=1 gives the interrupted load up before the other starts."""

import bz2, random
from lib import *

JOBS, ROWS = '("job", ?int)', 60

with Cluster(shards=8) as c:
    # The file is slow to unpack, and has few rows, so that a worker of one slot keeps up with it.
    random.seed(1)
    filler = bz2.compress(random.randbytes(1_000_000).hex().encode() + b"\n")
    slow = c.dir / "slow.csv.bz2"
    slow.write_bytes(
        bz2.compress(b"id,sequence\n")
        + b"".join(bz2.compress(b"%d,x" % (100 + i)) + filler for i in range(ROWS))
    )
    c.load(["1\n", "2\n"], "--as", "job")  # the campaign has begun

    broken = c.spawn(
        "load", "--as", "job", "--no-header", stdin=subprocess.PIPE, stderr=subprocess.DEVNULL
    )
    for _ in range(500):
        if "stdin" in c.cli("status").stdout:
            break
    broken.kill()
    broken.wait()
    abandon = lambda: say(
        "--abandon exits with", c.cli("load", "--abandon", "--as", "job").returncode
    )
    if os.environ.get("CONTROL"):
        abandon()

    load = c.spawn(
        "load",
        slow,
        "--as",
        "job",
        "--header",
        "--delimiter",
        ",",
        "--columns",
        "id",
        stdout=subprocess.DEVNULL,
    )
    for _ in range(500):
        if "slow.csv" in c.cli("status").stdout:
            break
    worker = c.spawn("work", JOBS, "--until-done", "--", "true")

    def bytes_read():
        return int(Path(f"/proc/{load.pid}/io").read_text().split()[1])

    for _ in range(6000):  # until the load has checked its file, and reads it again to write it
        if bytes_read() > 1.1 * slow.stat().st_size:
            break
        time.sleep(0.02)
    if not os.environ.get("CONTROL"):
        abandon()
    say("status lists the running load:", "slow.csv" in c.cli("status").stdout)
    worker.wait(150)
    ended = time.time()
    load.wait(150)
    early, left = time.time() - ended, int(c.cli("count", JOBS).stdout)
    assert load.returncode == 0
    verdict(
        left == 0,
        f"the worker exited with {worker.returncode}, {early:.1f} s before the load ended; {left} of {ROWS} jobs were never run",
    )
