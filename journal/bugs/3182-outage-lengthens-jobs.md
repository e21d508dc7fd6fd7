# 3182. After a restart of all nodes, the time left was over three times too long

- **Found by** the tester of the dashboard.
- **How it showed.** Jobs of 10 s had a median of 37 s after an outage of 27 s, and a third of the outage was billed as idle.
- **Cause.** The only lengths that a restarted node knew were of claims that had waited out the outage. A loop counted an outage only while its reports went unanswered, and the idle time showed only if the nodes stopped or started apart, since a lone node still answers those. The first guess, that a reading came before its outage was noted, did not reproduce it.
- **Fix.** A replica leaves out a claim if the gap in its log around its own start is over an eighth of that claim's length. A node forgets the pace when a shard is silent, and the page takes no step across a failed refresh. A loop notes the session's time in outages before each reading.
- **The last two seconds.** With one node back 10 s before the others, each slot still had 1.8 s as idle. The first guess was the time before a loop's first report, and mending that gained nothing. A trace of the reports then showed that the session reconnects about ten times. A node told only of trouble between two reports on one connection, and left out the second of silence that shows it. It now tells of the whole silence that still lasts, and the loop books the first second of a connection to the outage before it. Two runs then had 0.4 and 0.5 s.
- **Tests.** `TestARestartOfAllNodesIsNoJobsLengthAndNoIdleTime`, `gateway.TestALoopHearsOfAllOfAShardsSilence` and `loop.TestTheFirstSecondOfAConnectionBelongsToTheOutageBeforeIt`.
- **Limits.** A replica that has run through an outage, as in a partition, still times those claims. It has its earlier lengths beside them.
