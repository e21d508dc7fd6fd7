# 2260. A lone slot's queued jobs end one request at a time

- **Found by.** `test_reconnecting_loses_and_repeats_nothing`, which took from 10 s to over 50 s. Release 0.5 has the same rule.
- **How it showed.** Up to 256 finishes waited for a link that was down, each as a request of its own. That test's link passes six replies for each reconnection, which takes up to 2 s.
- **Cause.** A lone slot sent each finish at once when its stock was empty, although its child still had a queue and earlier requests were unanswered.
- **Fix.** While it has queued jobs, it gathers finishes behind an unanswered request, as several slots do. Ten runs then had 9 to 13 cuts, where ten before had had 14 to 39.
- **Test.** `supply.TestALoneSlotsQueuedJobsEndTogetherWhileItsLinkIsDown`.
- **Also.** One run hung because a cut had met a new connection, which ended the tests' proxy. That now keeps listening.
