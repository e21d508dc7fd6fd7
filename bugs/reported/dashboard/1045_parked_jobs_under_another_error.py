"""The list of parked jobs shows both of two errors that differ only in their HTTP status."""

from browser import *
from lib import *

STATUSES = "404", "503"
with Cluster(nodes=1, shards=2) as c:
    for job, status in enumerate(STATUSES):
        must(c, "out", f'("job", {job})')
        program = f"echo 'curl: (22) The requested URL returned error: {status}' >&2; exit 22"
        c.cli("work", JOBS, "--tries", 1, "--until-done", "--", "sh", "-c", program, timeout=20)
    with Page(c) as page:
        assert until(lambda: page.figures("#campaigns").get("parked") == "2")
        page.each("#campaigns .parked button", "e => e.click()")
        assert until(lambda: "2 parked" in page.text("#matches"))
        shown = page.text("#matches")
say(shown)
missing = [status for status in STATUSES if f"error: {status}" not in shown]
verdict(not missing, f"errors that the list of parked jobs leaves out: {missing}")
