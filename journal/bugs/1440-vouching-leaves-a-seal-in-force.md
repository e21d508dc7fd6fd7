# 1440. Vouching leaves a seal in force

- **Found by.** A tester of the fix for 88. No release had the bug.
- **How it showed.** A node was stopped beside a dead one, and its folder was copied. The operator truthfully vouched for the original. Later the copy was put back, and voted at once. All 20 tuples that its peer had missed were lost.
- **Cause.** `Vouch` dropped only the node's own record of its seal, so the keeper took the copy for the sealed disk's first use.
- **Fix.** Seals are taken out, which opens 88 whole again.
- **Rejected.** Repeating the seal's end until the keeper answers. A keeper that is cut off until the copy returns [still honours it](../open/88-dead-node-and-power-cut.md#why-no-seal-can-be-safe).
- **Test.** `TestACopyFromAnOrderlyStopDoesNotVote`.
