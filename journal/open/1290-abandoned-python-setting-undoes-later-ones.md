# 1290. A setting that Python gives up undoes later ones

- **Found by.** A tester of the servers' fixes.
- **How it showed.** `set_bag` and `unpause` timed out at a cut-off node, and the client stayed open. When the node returned, the old cap deleted 990 of 1,000 results, and a paused job was claimed.
- **Cause.** Python sent no cancel for settings, and repeated them on each new connection. Go repeated a bag's setting too, marked as cancelled, and a gateway started such a copy like any other.
- **Fix.** Both libraries cancel a setting once and never repeat it. A gateway does not start one that arrives cancelled.
- **Test.** `test_a_setting_that_is_given_up_is_cancelled` and `gateway.TestASettingThatArrivesCancelledDoesNotRun`.
- **Failed attempt.** Sending the cancel alone, as Go did, saved the pause but not the results, since the client reconnected.
- **Cost.** A setting no longer waits a second past its time-out for its outcome. The libraries of 0.4 still send no cancel.
- **Open.** A node's request to the catalog outlives the cancel by up to 5 s of waking time. So an `unpause` at a node that then freezes can undo a later pause. Withdraw it when its request ends.
