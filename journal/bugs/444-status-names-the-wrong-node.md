# 444. `status` advised removing a lost node by the address of a sound one

**Who found it.** The tester of the operator's tools, in seed 139 of `sim.TestAnUpgradeUnderFaults`.

**How it showed.** A node moved from n7 to n11, and lost its disk before the catalog had the new address. An empty folder joined at n11. Most nodes then said "Not answering: n11" and advised `node remove`,
which would have removed the sound node. Only those that had not heard of the move named n7. Until the lost member was removed, the cluster version could not rise.

**Cause.** A status showed each member at the address from which the answering node had last heard it, but `node remove` goes by the catalog's address. Release 0.2 has the same code.

**Fix.** A member that does not answer is shown at the catalog's address, among the nodes and among the shards' replicas (`shownAddr` in `cluster/status.go`). A replaced member is shown as before, since its listed address is its successor's.

**Test.** `cluster.TestStatusNamesALostNodeByTheAddressThatRemovesIt`.

**Cost.** A node that stops between its move and the catalog's note of it is shown at its old address.
