"""A child does not repeat a write from the top of a script, or the script is refused. CONTROL=1
has the write under the guard."""

import os
import sqlite3
import subprocess
import sys
from pathlib import Path

from harness.cluster import Cluster, verdict

ABOVE, UNDER = ("", "note_run()") if os.environ.get("CONTROL") else ("note_run()", "")
SCRIPT = f"""
import sqlite3, sys, shardline

def note_run():
    with sqlite3.connect("runs.db") as database:
        database.execute("create table if not exists runs (n)")
        database.execute("insert into runs values (1)")

{ABOVE}
if __name__ == "__main__":
    {UNDER}
    space = shardline.connect(sys.argv[1])
    space.out("job", 1)
    try:
        space.work(lambda job: None, "job", int, until_done=True)
    except shardline.Invalid as refusal:
        assert "move it under" in str(refusal)
"""

with Cluster(nodes=1, shards=1) as c:
    Path(c.dir, "script.py").write_text(SCRIPT)
    subprocess.run([sys.executable, "script.py", c.addrs[0]], cwd=c.dir, check=True)
    (rows,) = (
        sqlite3.connect(Path(c.dir, "runs.db")).execute("select count(*) from runs").fetchone()
    )
verdict(rows == 1, f"the script has written {rows} rows")
