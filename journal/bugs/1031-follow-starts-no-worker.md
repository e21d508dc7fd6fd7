# 1031. `follow.sh` starts no worker

- **Found by.** The tester who followed the others' leads.
- **How it showed.** As a job it did not find `workers.sbatch`, and Slurm refused its arrays of over 1,000.
- **Cause.** Slurm runs a copy of the script elsewhere, and limits an array's indices.
- **Fix.** The script asks `scontrol` for its original and for `MaxArraySize`.
- **Test.** `TestFollowSubmitsAnArrayThatSlurmAcceptsFromItsSpoolFolder`, with stand-ins. The fix was not run under a real Slurm.
