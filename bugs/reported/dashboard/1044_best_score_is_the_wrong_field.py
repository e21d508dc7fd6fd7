"""The best score is the field that --keep-max ranks by. CONTROL=1 makes it a float."""

from browser import *
from lib import *

BEST = '("best", 777, 100.5)' if os.environ.get("CONTROL") else '("best", 777, 100)'
with Cluster(nodes=1, shards=2) as c, Page(c) as page:
    for result in BEST.replace("777, 100", "555, 50"), BEST:
        add_jobs(c, 1)
        must(
            c,
            "work",
            JOBS,
            "--until-done",
            "--keep-max",
            "best:2",
            "--",
            "sh",
            "-c",
            f"echo '{result}'",
        )
    assert must(c, "rdp", '("best", ?, ?)').strip() == BEST
    right = until(lambda: "100" in page.text("#scores .plots h2"), 10)
    shown = page.text("#scores .plots h2")
verdict(right, f"for {BEST} the page shows {shown!r}")
