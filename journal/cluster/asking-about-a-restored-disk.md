# Asking about a restored disk

## The problem

[Bug 93](../open/93-clones.md) had two stories with the same disks. In one, A is down while B and C write, and B is then put back from a snapshot. In the other, the writes are a rehearsal's, and C is its clone. The nodes assumed the first, and so a clone overwrote an idle original. The proof that no program can do better assumed that one old disk must mend unasked. The promises need that only for crashes.

## The rule

Nobody is vouched for in a group if one replica proves another's disk older, and most voters have neither that proof nor the prover's log (`consensus/disputes.go`). Only a disk that has gone back can be proved older, so crashes and reboots never ask.

| What counts as having the newer history | Verdict |
|---|---|
| Only the prover's whole log | Rejected on paper. After a power cut under load, some log nearly always lacks an entry, so most restores would ask. |
| An entry of the prover's last term | My first plan. A node that has heard the lost start, and then misses one election, would ask. It would also miss a rehearsal that held no election. |
| The whole log, or having witnessed the lost start | Chosen. A node that heard that start was part of the same history. An ordinary vouching needs both peers, so both have usually heard it. |

The chosen rule has a gap. An original that has met the clone of B has witnessed its start. If the operator then swaps the clone of B for that of C, the original sides with it.

## The operator's answer

| Option | Verdict |
|---|---|
| `recover`, as for two old disks | Rejected. It takes three steps and a new branch, although nothing is lost. |
| `node vouch` for the node that is ahead, which then drops its proof | Rejected. Operators are told to vouch for every waiting node after a reboot, and would do so for a clone. It also takes one command for each prover, and a prover that has not rebooted does not know of the dispute. |
| `node catch-up` for the older node, whose ancestry then begins anew | Chosen. It is one command in a cluster of any size, and no message or record changes. The replicas are still vouched for as usual. |

It is refused where most disks are older, since writes may then be lost, and `recover` lists those.

## What failed

- A clone that had run on since its rehearsal passed its catalog to the originals before the dispute showed, and so emptied a space. It had held back only from disks that it could prove older. It now also holds back from nodes that have yet to be vouched for, while a group that may have an older disk has no other majority. My first try counted only the receiver as in doubt, and leaked once both originals were up.
- The model's first broken variant, which asks without a proof, passed. Its elections always reached two logs, so no majority could lag.

## Checks

`models/clones.pml` holds with 195,071 states for restores and 2.4 million for a rehearsal that leaves a node out, and its three new broken variants fail. `cluster/catch_up_test.go` plays both stories in four orders, and `server/catch_up_test.go` plays the restore on real processes.
