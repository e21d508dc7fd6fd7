# 3037. One bad job stopped a healthy worker as broken

- **Found by** the tester of worker loops.
- **How it showed.** With one bad job and 12 delayed ones, a worker exited with 4: "it failed 1 jobs in a row".
- **Cause.** Delayed jobs, and those that others held, lifted the jobs that were left past the allowance. The repeats of one job then counted as a pass through them all.
- **Fix.** Delayed jobs count only as far as they may be the streak's, and a worker stops only if the jobs that it can get exceed its allowance. One that has finished nothing also [parks nothing](../workers/whose-fault.md#a-bad-job-or-a-broken-machine) while another is in a long run.
- **Tests.** The last four rows of `verdicts.json`, in Go and Python.
- **Cost.** Such a worker tries its bad job once a second until the others are free.
