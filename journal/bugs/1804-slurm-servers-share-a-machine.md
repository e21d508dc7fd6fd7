# 1804. The Slurm script puts all four servers on one machine

- **Found by.** Running the scripts under a real Slurm.
- **How it showed.** With eight idle machines, all servers ran on the first. Its failure stopped the cluster for 122 s, and `status` had not warned.
- **Cause.** Slurm packs the tasks of an array, and has no rule that keeps jobs apart.
- **Fix.** The array starts one task at a time. Once a minute, and as it starts, each server excludes the servers' machines from the pending tasks, and lets one more start. That also covers a requeued task. Nodes tell each other their host names, and `status` warns.
- **Not chosen.** `--exclusive` pays for four whole machines. One job of four machines cannot requeue a single server. A server that requeues itself on meeting another waits 120 s each time.
- **A wrong guess.** Setting the array's limit on one task changes only that task's record, and starts nothing.
- **Test.** `TestSlurmServersAreAdmittedOneAtATimeToOtherMachines`, `TestAMajorityOnOneMachineIsPointedOut`, and the status in `TestSlurmScriptsOutliveARequeueAndANewAllocation`.
