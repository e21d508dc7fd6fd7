"""Under `work(record=True)`, job 1 runs a program that uses 400 MiB. Job 2 uses almost nothing, and exits its process. The records
must put the memory on job 1, and not on job 2. CONTROL=1 has job 1 use the memory itself."""

from userlib import *

with Cluster(nodes=1, shards=4) as c:
    first, second = program(
        c,
        """
import json, os, subprocess, sys, shardline

def dock(job):
    if job.tuple[1] == 2: os._exit(1)
    if os.environ.get("CONTROL"): len(b"x" * (job.tuple[1] * 400 << 20))
    else: subprocess.run([sys.executable, "-c", "n = 400 << 20; b'x' * n"], check=True)

space = shardline.connect()
space.out_many([("job", 1), ("job", 2)])
space.work(dock, "job", int, record=True, tries=1, until_done=True, allow_parked=True)
print(json.dumps([space.history("job", n)[0].peak_bytes >> 20 for n in (1, 2)]))
""",
    )
verdict(
    first >= 400 and second < 200,
    f"the job that used 400 MiB has {first} MiB in its record, and the small one has {second} MiB",
)
