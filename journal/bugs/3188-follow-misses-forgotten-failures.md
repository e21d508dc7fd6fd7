# 3188. `follow` never stopped if Slurm forgot its failing workers

- **Found by** the tester of buckets, clouds and Slurm.
- **How it showed.** Twenty workers failed in four looks, with no word of it.
- **Cause.** A job that `squeue` no longer knew counted as nothing.
- **Fix.** It has failed, unless a job has finished since the last look, none is waiting, it was seen at work, or `follow` had withdrawn it. Without those exceptions, three sound workers that left between two looks would end the command.
- **Tests.** `TestForgottenWorkersHaveFailedUnlessSomethingSpeaksForThem`.
- **Limits.** While other workers finish jobs, forgotten failures do not slow the submissions.
