# 3301. A named take that was refused removes a tuple afterwards

- **Found by.** The tester of the clients' record, in release 0.7.
- **How it showed.** A library's first copy was late. Its second got `invalid` for a group's member or a saved job, or `wrong_tag`. The first then took a plain tuple, which nobody received. It needed an open pattern or a wide bag.
- **Cause.** Those refusals left the name open, but the gateway ended a take's other copies only after `disk_full` and `overloaded`. It also skipped that when a shard refused the take's search.
- **Fix.** [One rule for refusals](../requests/refusals.md).
- **Tests.** `gateway.TestANamedTakeThatMayHaveACopyElsewhereIsRefusedOnlyOnceEveryCopyHasEnded`, `gateway.TestANamedTakeWhoseSearchIsRefusedEndsItsCopies`, and `models/take_named.pml` with `REFUSALS`.
