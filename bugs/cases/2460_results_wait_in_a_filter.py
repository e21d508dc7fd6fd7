"""A resumed job stores all its results. The script prints through `sed`, whose buffer hides that
from the worker, and fails once after a save. CONTROL=1 runs `sed -u`, so the save is refused."""

import os

from harness.cluster import BIN, INT, Cluster, verdict

SCRIPT = r"""cd $SHARDLINE_SCRATCH; done=$(cat ${SHARDLINE_SAVED:-/dev/null})
for ((n = ${done:-0} + 1; n <= 10; n++)); do
    echo $n; echo $n > state; sleep 0.1; $0 save state
    [ $n = 5 -a $SHARDLINE_FAILURES = 0 ] && kill -9 $$ && exit
done | sed $1 's/^/result\t/'"""
FLAG = "-u" if os.environ.get("CONTROL") else "-e"

with Cluster(nodes=1, shards=4) as c:
    c.http().must("out", tuples=[["job", 1]])
    c.cli("work", '("job", ?int)', "--until-done", "--", "bash", "-c", SCRIPT, BIN, FLAG)
    stored = c.http().must("count", pattern=["result", INT])["waiting"]
    verdict(stored == 10, f"{stored} of 10 results are stored")
