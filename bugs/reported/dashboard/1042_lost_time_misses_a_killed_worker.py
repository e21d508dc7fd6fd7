"""Lost time is nearly half once one of two workers is killed 30 s into its jobs. CONTROL=1 sends SIGTERM."""

from browser import *
from lib import *

with Cluster(nodes=1, shards=2) as c, Page(c) as page:
    add_jobs(c, 50)
    # Each program runs for as long as its worker lives.
    program = "while echo >&2; do sleep 1; done"
    workers = [c.spawn("work", JOBS, "--jobs", 4, "--", "sh", "-c", program) for _ in range(2)]
    assert until(lambda: page.figures("#fleets").get("Busy slots") == "8")
    time.sleep(30)
    workers[0].send_signal(signal.SIGTERM if os.environ.get("CONTROL") else signal.SIGKILL)
    assert until(lambda: page.figures("#fleets")["Workers"] == "1")
    time.sleep(4)
    lost = float(page.figures("#fleets")["Lost time"].rstrip("%"))
verdict(30 <= lost <= 60, f"lost time is {lost}%, of about 45%")
