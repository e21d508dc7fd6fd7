"""A script that waits until it is alone in its process group ends. CONTROL=1 only sleeps."""

from lib import *

with Cluster(nodes=1, shards=2) as c:
    c.http().must("out", tuples=[["job", 1]])
    wait = f"cd {c.dir}; while pgrep -g $$ >group; [ $(wc -l <group) -gt 1 ]; do sleep 0.1; done"
    script = "(sleep 0.3 &); " + ("sleep 1" if os.environ.get("CONTROL") else wait)
    flags = "--until-done", "--tries", 1, "--time-limit", "10s"
    code = c.spawn("work", '("job", ?int)', *flags, "--", "sh", "-c", script).wait(60)
verdict(code == 0, f"the worker exited with {code}")
