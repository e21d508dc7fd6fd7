# 32. `work --until-done` exited with 0 when a signal stopped it

**Found by** the reviewer of the clients.

**How it showed.** After SIGTERM, `work --until-done && export` exported a tenth of a campaign.

**Cause.** `Work` returned nil both for the campaign's end and for its context's. Python's loops did the same for `idle_timeout` and `stop_event`.

**Fix.** With `UntilDone`, only the campaign's end gives nil. A stop gives `ErrTimeout`, which is exit code 3, and Python raises `Unfinished`.

**Tests.** `TestAStoppedWorkerIsNotDone`, and Python's `test_an_idle_loop_is_not_done` and `test_a_stopped_loop_is_not_done`.

**Cost.** Programs that stop such a loop on purpose must accept the error.
