# 552. A late hello replaces a node that has just joined

- **Found by** a fresh seed of the simulation.
- **How it shows.** Two empty nodes use one address in turn, and the first one's hello arrives just after the second's. The second is replaced, and joins again under a new ID. It had no data yet.
- **Cause.** A ticket counted unless the member at its address had been heard since. A node that is being let in has not been heard as a member.
- **Fix.** Letting a node in spends all earlier tickets of its address.
- **Test.** `cluster.TestALateHelloDoesNotReplaceANodeThatIsJustJoining`.
