# 245. A healthy worker that joined after a run of bad jobs exited as broken

**Found by** the tester of the fixes of workers.

**How it showed.** Three of six workers started late, and exited with 4 although all 400 good jobs were done.

**Cause.** Jobs that others had passed over were still new, so to a late worker they looked like its machine breaking. No rule on its own history can tell the two apart.

**Fix.** It subtracts the jobs that others report as explained (see 244). At first the late workers parked nearly all the jobs, so the others' reports never appeared.
A worker with something to report therefore charges known jobs and last tries at once, until it has parked one.

A report is missing if its worker has left before that. There is none either if a run of jobs hangs for so long that a few workers finish all the rest. Both still end with the error.

**Tests.** "workers that join after bad jobs" in `health.TestVerdicts`, and Python's `test_fleet_reports.py`.

**Cost.** As for 244.

The reports have since been [replaced](../workers/verdicts.md), with their tests.
