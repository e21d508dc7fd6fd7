# 302. A refused `node vouch` took effect all the same

- **Found by.** The tester of the later fixes of copies.
- **How it showed.** The command exited with 2. When the other nodes started, an old copy elected a leader, and 40 of 40 confirmed tuples were gone. It came with the fix of [266](266-vouch-shuts-out.md).
- **Cause.** The replicas were vouched for, and the word was kept, before the refusal.
- **Fix.** The refusal comes first, and changes nothing. The operator then has to vouch again when the missing nodes are back, as the message says. That reopens part of 266, which costs a command and no data.
- **Test.** `cluster.TestARefusedVouchChangesNothing`.
