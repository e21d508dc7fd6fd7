"""`work --until-done` succeeds once its pattern's jobs are done, and exits with 1 only if the pattern has never had a job. Known issue 457
blames an upgrade from 0.2, but there is none here. A campaign has one job for each of 100 targets, and a general worker finishes them all.
Then a worker for the last target starts. With CONTROL=1 there are 50 targets."""

from lib import *

TARGETS = 50 if os.environ.get("CONTROL") else 100
with Cluster() as c:
    c.http().must("out", tuples=[["job", f"target{n}", 1] for n in range(TARGETS)])
    assert c.cli("work", '("job", ?string, ?int)', "--until-done", "--", "true").returncode == 0
    r = c.cli("work", f'("job", "target{TARGETS - 1}", ?int)', "--until-done", "--", "true")
    verdict(
        r.returncode == 0,
        f"the late worker exited with {r.returncode} after {r.took:.0f} s: {(r.stdout + r.stderr).strip().splitlines()[-1]}",
    )
