# 3187. The workers of a `follow` that ran as a job got no notice

- **Found by** the tester of buckets, clouds and Slurm.
- **How it showed.** A preempted worker had no notice 40 s into its grace.
- **Cause.** It inherited `SLURM_MEM_PER_NODE` beside its own `SLURM_MEM_PER_CPU`. `srun` refuses that pair, and the script hid its message.
- **Fix.** `follow` passes on no variable that describes its own job's resources. `workers.sbatch` unsets those of memory for its listening step, and lets `srun` write to the log.
- **Tests.** `TestWorkersDoNotInheritTheResourcesOfTheFollowersJob`.
