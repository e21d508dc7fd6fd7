# 1030. asyncio cannot cancel its transfers

- **Found by.** The testers of values and of Python.
- **How it showed.** Forty stuck calls of `get` ignored `wait_for` and Ctrl-C.
- **Cause.** Each `stop` was queued in the loop's pool, behind the calls that it should stop.
- **Fix.** Transfers are stopped directly, and have a pool of their own. Commands and `close` get a thread each.
- **Test.** `test_any_number_of_stuck_transfers_can_be_cancelled`.
