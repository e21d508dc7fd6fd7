# 3110. Under continuous backups, a short outage ends every follower

**Found by** the tester of backups and the operator's tools.

**How it showed.** A follower exited with 3 when its node was cut off, or two of three were down for 20 s.

**Cause.** It asked for the backups again only after `unavailable`, and the catalog answers `timeout`. Nor did it leave its node.

**Fix.** The question is repeated at another node after a time-out or any error in the table of the cluster's troubles. A follower also starts over after any such error of another request.

**Tests.** `cli.TestFollowersAndLoadsOutlastAnOutage`.
