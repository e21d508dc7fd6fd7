# 354. A healthy worker that started when only bad jobs were left exited with 4

- **Found by** the tester of the last fixes of files and workers.
- **How it showed.** Two workers passed over 60 bad jobs and did the rest. A third then joined, and ended as broken.
- **Cause.** A mark was evidence only for a worker that had finished a job, and none was left to finish.
- **Fix.** A worker that has finished nothing inherits marked jobs: it leaves the answer to the worker that passed them over first. Its own marks say so by their lowest bit, so that the next worker excuses them too.
  Such jobs are not known, so a broken newcomer still stops, and does not park them while many are left.
- **Not chosen.** Leaving the old mark on the job failed a healthy fleet that followed a broken worker, since those marks are refuted.
- **Tests.** The rows "when only bad jobs are left" of `verdicts.json`, in Go and Python.
- **Cost.** If the first worker is killed, a broken newcomer may park up to 7 such jobs and succeed.
