# 1172. A left-out node takes a recovery for a rehearsal

- **Found by.** A tester of the operator's tools.
- **How it showed.** The survivor had a lost member's address, and that member returned elsewhere. The third node restarted hundreds of times, and often served again.
- **Cause.** Any message from the member whose address the recovered node had ended the stop.
- **Fix.** Only a message from that very address does. A member ends it from elsewhere only if it was itself the witness, at an address that counted for no other reason.
- **Test.** `TestALostMemberThatReturnsElsewhereDoesNotMakeARecoveryARehearsal`.
