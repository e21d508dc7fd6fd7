# 3140. Freeing room on a full disk crashed the node

- **Found by** a tester of replication and storage.
- **How it showed.** Another program left each disk 30 MiB, and a `cancel` removed every eighth tuple. All three nodes died in Pebble's `runPickedCompaction`.
- **Cause.** On a short disk, a sweep has Pebble split its range into pieces. If one fails, Pebble 2.1.7 takes the others off its list, but may have picked the next one already, and then asserts that it is still listed. No later release was available.
- **Fix.** The store makes the pieces itself, at the ends of the range's tables, and asks for one at a time. Pebble then never has a second one to withdraw. Compacting the range whole also ends the crash, but needs room for all of it at once.
- **Test.** `store.TestASweepInPiecesOutlivesPiecesThatHaveNoRoom` panics without the fix.
- **Cost.** An urgent sweep no longer compacts several pieces at once.
