"""A loop until done exits with 1 if its pattern has never had a job, which "catches a misspelt name" (C23). With several spaces, a space's
"error becomes the worker's at the end" (C18). The jobs of the space "b" were written as "jobs", so none is done, and the worker must not
exit with 0. With CONTROL=1 the worker serves only "b"."""

from common import *

with Cluster(shards=4) as c:
    for space, name in (("a", "job"), ("b", "jobs")):
        assert c.cli("space", "create", space).returncode == 0
        out(c, [[name, i] for i in range(10)], "--space", space)
    r = c.cli(
        "work", '("job", ?int)', "--space", "b" if CONTROL else "a,b", "--until-done", "--", "true"
    )
    print(r.stdout, r.stderr)
verdict(
    r.returncode != 0, f"the worker exited with {r.returncode}, and did none of the 10 jobs of b"
)
