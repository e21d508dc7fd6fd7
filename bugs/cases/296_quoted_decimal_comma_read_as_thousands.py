"""`load` does not guess that a mark is for thousands (docs/files.md; bug 47). A spreadsheet with
decimal commas saves scores such as -7,523 in a file split by commas, and so quotes them. They must
not become -7523 unasked. CONTROL=1 splits the file by semicolons."""

import os

from harness.cluster import ANY, STRING, Cluster, say, verdict

TEXT = 'name,score\naspirin,"-7,523"\ncaffeine,"-9,104"\nurea,"-3,250"\n'
if os.environ.get("CONTROL"):
    TEXT = "name;score\naspirin;-7,523\ncaffeine;-9,104\nurea;-3,250\n"
with Cluster(nodes=1, shards=1) as c:
    (c.dir / "scores.csv").write_text(TEXT)
    load = c.cli("load", c.dir / "scores.csv", "--as", "score")
    say(load.stderr)
    scores = [t[2] for t in c.http().must("scan", pattern=["score", STRING, ANY])["tuples"]]
    verdict(
        -7.523 in scores or "-7,523" in scores or (load.returncode == 2 and not scores),
        f"load exited with {load.returncode}, and stored {scores}",
    )
