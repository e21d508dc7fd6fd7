# 1160. A member that becomes a float leaves its group

- **Found by.** A review of the servers, as a likely neighbour of bug 901.
- **How it showed.** In a test of the state machine, a family's first float released the last job of a member that nobody had updated. It was not tried on a real cluster.
- **Cause.** Making floats replaced each tuple as an update does, which drops its note.
- **Fix.** From version 5 on, such a tuple keeps its note.
- **Test.** `TestAMemberThatBecomesAFloatStaysInItsGroup`.
