"""Needs root and nft. A silent worker's extra time ends when other workers run out of jobs, "so a campaign ends no later than it otherwise would"
(docs/reference/guarantees.md, docs/guides/spot.md). A machine vanishes with the last job, and another worker asks for a job once a second,
with `try_claim`. The job is due after about 21 s. POLL_S adds a claim with that time-out, and CONTROL=1 one of 2 s."""

from placed import *

own_namespaces()
import shardline

HOLDER = 'import shardline, time; claim = shardline.connect().claim("job", int); print(flush=True); time.sleep(600)'
WAIT, POLL = (
    float(os.environ.get("WAIT_S", 70)),
    2 if CONTROL else float(os.environ.get("POLL_S", 0)),
)
with Cluster(nodes=1, shards=2) as c:
    c.http().must("out", tuple=["job", 1])
    c.others.append(
        holder := subprocess.Popen(
            [sys.executable, "-c", HOLDER], env=c.env, stdout=subprocess.PIPE
        )
    )
    holder.stdout.readline()
    time.sleep(2)
    sockets = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True).stdout.splitlines()
    ports = [line.split()[3].split(":")[1] for line in sockets if f"pid={holder.pid}," in line]
    assert ports
    nft(*(f"tcp {end} {port} drop" for port in ports for end in ("sport", "dport")))
    holder.kill()  # Its last packets are dropped too, so the cluster sees only silence.
    start, space = time.time(), shardline.connect(c.addrs[0])

    def ask():
        try:
            return space.try_claim("job", int) or POLL and space.claim("job", int, timeout=POLL)
        except shardline.Timeout:
            return None

    got = until(ask, WAIT, 1)
    verdict(
        got,
        f"the vanished worker's job {'came back after' if got else 'was still away after'} {time.time() - start:.0f} s",
    )
