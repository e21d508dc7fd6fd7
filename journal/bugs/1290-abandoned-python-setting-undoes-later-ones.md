# 1290. A setting that Python gives up undoes later ones

- **Found by.** A tester of the servers' fixes.
- **How it showed.** `set_bag` and `unpause` timed out at a cut-off node, and the client stayed open. When the node returned, the old cap deleted 990 of 1,000 results, and a paused job was claimed.
- **Cause.** Python sent no cancel for settings, and repeated them on each new connection. Go repeated a bag's setting too, marked as cancelled, and a gateway started such a copy like any other.
- **Fix.** Both libraries cancel a setting once and never repeat it. A gateway does not start one that arrives cancelled.
- **Test.** `test_a_setting_that_is_given_up_is_cancelled` and `gateway.TestASettingThatArrivesCancelledDoesNotRun`.
- **Failed attempt.** Sending the cancel alone, as Go did, saved the pause but not the results, since the client reconnected.
- **Cost.** A setting no longer waits a second past its time-out for its outcome. The libraries of 0.4 still send no cancel.

## The same, from a node that freezes

- **Cause.** A node repeated its ask to the catalog for 5 s of waking time, so one that froze after the cancel undid a later pause when it woke.
- **Fix.** A setting's ask keeps the catalog version that its node had at the start. The catalog's leader refuses it if it would undo a choice made since then (`cluster/choices.go`). The gateway catches up before each ask, and asks again only while its client waits. After a gap in which it may have been frozen, it first leaves 200 ms to read a cancel.
- **Rejected.** Withdrawing the ask at the cancel. That misses an ask that is already in a socket, and a node that freezes before it reads the cancel.
- **Tests.** `cluster.TestAChoiceThatArrivesLateUndoesNoLaterOne` and `gateway.TestASettingIsNotAskedAgainBeforeAFrozenNodeHasReadItsCancel`.
- **Cost.** One more round trip to the catalog for each setting. No message or record changes. A node that never gets the cancel, because the client is cut off from it, still carries the setting out, as `outcome_unknown` allows.
