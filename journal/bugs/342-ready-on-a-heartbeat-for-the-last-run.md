# 342. A restarted node was ready before it had what it missed

- **Found by** the fixer of full disks, whose change shifted a simulated test's timing.
- **How it showed.** A node reported ready with 17 of 37 committed entries.
- **Cause.** A leader tells a follower how far to catch up once, before its first heartbeat. That went to the stopped node, and a later heartbeat reached the new process before the leader knew of the restart.
- **Fix.** Every heartbeat to a follower that may be behind comes after the goal, until the follower answers one.
- **Test.** `TestARestartedNodeIsReadyOnlyOnceItHasWhatItMissed` in `cluster`, now with ten lengths of absence.
- **Cost.** One small message with each heartbeat to a follower that is behind and silent.
