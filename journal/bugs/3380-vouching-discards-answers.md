# 3380. Vouching after a power cut lost rows that a running node had

- **Found by** the tester of the fix of 3130.
- **How it showed.** Of five replicas, two were behind, one was dead and one disk had gone back unseen. The operator vouched for each node in turn, and the shard had none of 100 confirmed rows, though its one witness answered all along.
- **Cause.** `Vouch` discarded the answers in hand. That is old, but the fix of 3130 made it the way back from a power cut, and replaced the test that had covered this story.
- **Fix.** The operator's word stands only for the missing voters. The reachable ones' answers still set the floor, unless they show a dispute between clones.
- **Test.** `consensus.TestVouchingKeepsWhatTheOnlyWitnessHasAnswered` fails without the fix.
- **Cost.** The shard waits until the node with the longest log is vouched for too, or that is stopped and the others are vouched for again.
- **Not modelled.** The change only raises a floor, and no model was changed for it.
