"""No job resumes from a torn restart file. Its writer is killed halfway through a write in place,
and the script runs on until its worker is lost. CONTROL=1 gives the script `set -e`."""

import os

from harness.cluster import Cluster, verdict

SCRIPT = r"""[ -e state ] && exec printf 'resumed\t%s\n' $(cat state)
printf whole > state; sleep 3
sh -c 'exec > state; printf half; kill -9 $$'
sleep 5; kill -9 $PPID"""
SHELL = ["bash", "-ec" if os.environ.get("CONTROL") else "-c", SCRIPT]

with Cluster(nodes=1, shards=4) as c:
    c.http().must("out", tuples=[["job", 1]])
    for _ in range(2):
        flags = "--until-done", "--lease", "1s", "--state-file", "state"
        c.cli("work", '("job", ?int)', *flags, "--", *SHELL)
    resumed = c.cli("rdp", '("resumed", ?string)').stdout.strip()
    verdict("whole" in resumed, f"the result is {resumed}")
