"""The page and `status` say that a quota holds jobs back, also before any has been claimed."""

from browser import *
from lib import *

with Cluster(nodes=1, shards=2) as c:
    must(c, "space", "create", "q")
    add_jobs(c, 4000, "--space", "q")
    must(c, "space", "set", "q", "--max-bytes", "10KiB")

    def held_back():
        return any(bag.get("over_quota") for bag in c.http().call("GET", "/v1/bags")[1]["bags"])

    time.sleep(5)  # The shards learn the space's size.
    c.spawn("work", JOBS, "--space", "q", "--jobs", 4, "--", "true")
    assert until(held_back), "the quota holds nothing back"
    with Page(c) as page:
        on_page = until(lambda: "quota" in page.text("body"), 10)
        say(page.text("#notices, #campaigns, #bags"))
    in_status = "quota" in c.cli("status").stdout
verdict(on_page and in_status, f"the page names the quota: {on_page}; status does: {in_status}")
