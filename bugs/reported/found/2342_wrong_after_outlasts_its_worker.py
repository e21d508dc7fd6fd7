"""A worker names the campaign's parameter with --after by mistake, never ends, and is stopped. The corrected
command ends. CONTROL=1 leaves the mistake out."""

from common import *

JOBS = '("job", ?int)'
with Cluster(nodes=1, shards=2) as c:
    c.http().must("out", tuples=[["job", 1], ["box", 20]])
    mistake = [] if CONTROL else ["--after", '("box", ?int)']
    first = c.spawn("work", JOBS, "--until-done", *mistake, "--", "true")
    while c.cli("count", JOBS).stdout.strip() != "0":
        time.sleep(0.1)
    first.terminate()
    first.wait()
    code = c.cli("work", JOBS, "--until-done", "--timeout", "10s", "--", "true").returncode
verdict(code == 0, f"the corrected worker exited with {code}")
