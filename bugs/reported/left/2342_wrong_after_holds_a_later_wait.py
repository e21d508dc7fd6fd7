"""A worker names the campaign's parameter with --after by mistake, and is stopped. The corrected worker should end, and
so should a `wait`. CONTROL=1 leaves the mistake out."""

from lib import *

JOBS = '("job", ?int)'
with Cluster(nodes=1, shards=2) as c:
    c.http().must("out", tuples=[["job", 1], ["box", 20]])
    mistake = [] if os.environ.get("CONTROL") else ["--after", '("box", ?int)']
    first = c.spawn("work", JOBS, "--until-done", *mistake, "--", "true")
    while c.cli("count", JOBS).stdout.strip() != "0":
        time.sleep(0.1)
    first.terminate()
    first.wait()
    code = c.cli("work", JOBS, "--until-done", "--timeout", "10s", "--", "true").returncode
    waited = c.cli("wait", JOBS, "--timeout", "10s")
verdict(
    code == waited.returncode == 0,
    f"the worker exited with {code}, and `wait` with {waited.returncode}: {waited.stderr}",
)
