"""`held` gives each claimed job's host and process, except for a claim over HTTP or while its worker's node is down (concepts.md,
"Who holds a job"). A live Python worker makes ten claims with IDs on a wide bag, and the operator takes back that process's jobs.
CONTROL=1 keeps the bag on one shard."""

from lib import *
import shardline

JOBS = 10
with Cluster(shards=8) as c:
    h = c.http()
    h.must(
        "set_bag", pattern=["job", INT], width="ordered" if os.environ.get("CONTROL") else "wide"
    )
    h.must("out", tuples=[["job", i] for i in range(JOBS)])
    with shardline.connect(c.addrs[0]) as space:
        jobs = [space.claim("job", int, id=f"claim-{i}") for i in range(JOBS)]
        time.sleep(2)
        known = sum(
            job.get("process") == os.getpid()
            for job in h.must("held", pattern=["job", INT])["jobs"]
        )
        r = c.cli("held", '("job", ?int)', "--process", os.getpid(), "--take-back")
        say("held --take-back exited with", r.returncode, r.stdout.strip(), r.stderr.strip())
        back = h.must("count", pattern=["job", INT])["waiting"]
verdict(
    known == back == JOBS, f"held named the worker of {known} of {JOBS} jobs, and took back {back}"
)
