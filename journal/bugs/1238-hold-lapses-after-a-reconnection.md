# 1238. Python's hold on a group lapses after a reconnection

- **Found by.** The tester of the fix to bug 1161.
- **How it showed.** An asyncio take won while its loop was busy, and its node restarted. A cancellation 75 s later left the member beside its last job.
- **Cause.** The library repeated only open requests, so the new connection knew nothing of the take.
- **Fix.** It also repeats the won takes of members that have not reached their callers, as Go does.
- **Test.** `test_a_new_connection_learns_of_a_member_that_has_not_reached_its_caller`.
