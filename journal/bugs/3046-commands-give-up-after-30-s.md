# 3046. A follower, a load and other commands give up after 30 s of an outage

**Found by** an audit of requests under long faults.

**How it showed.** They exited with 3 if a node still took connections, and waited if none did.

**Cause.** The space was looked up within the limit of a command that makes one request. A follower lifted its limit only after it had connected.

**Fix.** The look-up has the limit of the connection, and a follower has none from its start.

**Tests.** `cli.TestFollowersAndLoadsOutlastAnOutage`.
