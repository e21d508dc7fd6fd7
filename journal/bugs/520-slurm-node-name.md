# 520. `cluster.sbatch` took Slurm's name for a node to be a host name

- **Found by** trying other systems' public bug reports here.
- **Cause.** A `NodeName` may be any string if the node has a `NodeAddr` or `NodeHostname`.
- **Fix.** If the name does not resolve, the script uses the `NodeAddr` that `scontrol` gives, or else `hostname`.
- **Test.** `server.TestSlurmScriptsOutliveARequeueAndANewAllocation`, with a mock of `scontrol`. No real Slurm was tried.
