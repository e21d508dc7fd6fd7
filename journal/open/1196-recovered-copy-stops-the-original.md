# 1196. A recovered copy stops the original cluster

A tester of the fixes of recovery found this cost of bug 1171's fix. That fix stays, since 1171 lost confirmed writes. The advice no longer begins with emptying the real nodes' folders.

- Fixed: the copy runs at an address that is only in `--join`. Such an address no longer counts if its member also runs in this branch (`TestARehearsalAtAnAddressToJoinDoesNotStopTheOriginals`).
- Open: the cluster has met the copy and ignored it, and forgets that in a restart. `leftOut.rehearsal` should be saved.
