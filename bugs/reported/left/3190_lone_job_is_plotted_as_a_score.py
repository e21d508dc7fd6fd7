"""A new user writes one job, ("ligand", 1), and opens the dashboard. It should not be among the best scores.
With CONTROL=1 the job is named "job". It needs Chromium."""

import os
import subprocess

from harness.cluster import Cluster, verdict

name = "job" if os.environ.get("CONTROL") else "ligand"
with Cluster(nodes=1, shards=2) as c:
    c.http().must("out", tuples=[[name, 1]])
    browser = ["chromium", "--headless", "--no-sandbox", f"--user-data-dir={c.dir}/browser"]
    browser += ["--disable-background-networking", "--disable-component-update"]
    shown = ["--virtual-time-budget=10000", "--dump-dom", f"http://{c.addrs[0]}/"]
    page = subprocess.run([*browser, *shown], capture_output=True, text=True, timeout=120).stdout
assert "Start a worker" in page, "the page has not loaded"
scores = page.partition('id="scores"')[2].partition("</section>")[0]
verdict(name not in scores, f"the job is {'' if name in scores else 'not '}among the best scores")
