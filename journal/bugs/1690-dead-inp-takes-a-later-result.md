# 1690. A dead client's `inp` takes a later result

- **Found by.** The second tester of the fix to [1452](1452-strangers-wait-for-results.md).
- **How it showed.** A new connection's `inp` met an announced result, and its client and node then died. Three of six results went to such takers, in each of three runs.
- **Cause.** It ran as an `in`, and only its gateway could end that wait.
- **Fix.** That part is undone, with the two tests that asked for it. An `inp` waits at its gateway again.
- **Test.** `gateway.TestAnInpLeavesNoWaiterAtItsShardWhileAMatchIsAnnounced`.
