# 3372. A handler's wrong address passed for the cluster's trouble

- **Found by** a tester of the Go library.
- **How it showed.** A handler returned `ErrUnavailable` from an address of its own at which nothing listened. Its job ran again and again at no cost of a try, and was never parked. Python did the same. So did the `outcome_unknown` of a setting whose caller's deadline was too short.
- **Cause.** Only an error's code was looked at.
- **Fix.** Two errors are now marked as doubtful: that of a client which no node has ever answered, and that of a request which is given up at its deadline with no wait for its outcome. Such an error is the cluster's trouble only if it names one of the worker's nodes, or if the worker's own connection has met trouble during the run. That covers other names for the same nodes, as in [3450](3450-wrong-address-in-a-job-is-excused.md).
- **What stays excused.** A write's `outcome_unknown` comes only after the cluster has left its cancel unanswered for a further second, which is how an election looks. A write that always needs longer than both on a slow link cannot be told from that.
- **Cost.** A job that cannot reach a second cluster at all loses a try.
- **Tests.** `TestAHandlersOwnMistakeIsNotTheClustersTrouble` in `test`, and `test_a_jobs_wrong_address_costs_a_try`.
