"""No job resumes from a torn restart file. Its writer is killed halfway through a write in place,
and the script runs on. CONTROL=1 gives the script `set -e`."""

import os

from harness.cluster import Cluster, verdict

SCRIPT = r"""[ -e state ] && exec printf 'resumed\t%s\n' $(cat state)
printf whole > state; sleep 3
sh -c 'exec > state; printf half; kill -9 $$'
sleep 3; exit 1"""
SHELL = ["bash", "-ec" if os.environ.get("CONTROL") else "-c", SCRIPT]

with Cluster(nodes=1, shards=4) as c:
    c.http().must("out", tuples=[["job", 1]])
    c.cli("work", '("job", ?int)', "--until-done", "--state-file", "state", "--", *SHELL)
    resumed = c.cli("rdp", '("resumed", ?string)').stdout.strip()
    verdict("whole" in resumed, f"the result is {resumed}")
