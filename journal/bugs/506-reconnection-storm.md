# 506. Clients that were held back reconnected without end

- **Cause.** A held client's pings were not read, so it took its node for dead, and sent everything again to the next.
- **Fix and figures.** See [Busy is not dead](../cluster/busy-is-not-dead.md).
- **Test.** `server.TestAClientThatIsHeldBackGetsReceiptsUntilTheLoopIsStuck`, `session.TestAClientThatIsHeldBackStaysForAsLongAsItHearsSo`, and its twin in Python.
- **Cost.** A client whose node freezes just after a receipt leaves it a second later.
