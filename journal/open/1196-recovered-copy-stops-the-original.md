# 1196. A recovered copy stops the original cluster

A tester of the fixes of recovery found this cost of bug 1171's fix. That fix stays, since 1171 lost confirmed writes. So far only the advice has changed, which used to begin with emptying the real nodes' folders.

- The copy runs at a removed node's address that is still in `--join`. `noteLaterBranch` should test for a rehearsal before such an address counts.
- The cluster has met the copy and ignored it, and forgets that in a restart. `leftOut.rehearsal` should be saved.
