# 3370. A handler's `runtime.Goexit` leaves its job claimed

The tester of the clients gave this as a lead. A test's `t.Fatal` in a handler is the usual way.

**Cause.** The loop looked only for a panic. The slot was gone, and the connection kept its job, so the campaign never ended.

**Fix.** It counts as a panic does, and the loop ends with an error that names it.

**Test.** `TestAHandlersGoexitEndsItsLoopAndLeavesNoClaim`.
