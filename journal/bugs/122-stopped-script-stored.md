# 122. A script with a clean-up trap was stored as done when a scheduler stopped it

**Found by** trying other systems' public bug reports.

**How it showed.** With the worker's signal 20 ms after its programs', 121 to 139 of 160 interrupted jobs were finished with partial results.

**Cause.** The worker waited for its own signal only after an exit by a signal, and accepted exit code 0 even when it was stopping.

**Fix.** Nothing of a program counts once its worker is stopping, and every job's end waits for that signal (`worker/stops.go`). Waiting the whole 250 ms would hold a slot to four jobs a second. Waiting by a job's own length would miss a long job that is stopped early. So the wait is a twentieth of the recent jobs' length, and whole for a worker's first jobs.

Quick jobs are covered by a witness: an idle `cat`, which a scheduler signals with the rest. The worker sends it a byte after each job, and waits in full if it does not answer. The guard could not serve, because a Go program learns of a signal some time after it is sent.

With 20 ms jobs and the newest processes signalled first, 10 results of 16 stops were still cut, because the signaller was preempted before it came to the witness. So the wait is at least 25 ms, or the job's length if that is less. Then none was cut in 32 stops.

A scheduler that signals a quick script, spares the witness until that script has exited and its short wait is over, and only then signals the worker, is still not noticed.

**Tests.** `cli.TestWorkStops` and `worker.TestAJobsEndWaitsForALateSignal`.

**Cost.** A slot idles after each job: as long again for jobs of 2 to 25 ms, 25 ms for jobs up to 0.5 s, 5% up to 5 s, and 0.25 s for longer ones and for its first. The 20 ms jobs above ran at about half their rate. Bug 251 made the wait longer.

**Later.** The waits in the slot and the witnesses gave way to [holding every result](../workers/late-stops.md), which `cli.TestSignalGrace` tests.
