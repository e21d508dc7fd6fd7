# 2361. An HTTP `empty` or drop that was given up deletes the next campaign

- **Found by.** A trial of settings with versions.
- **How it showed.** An `empty` waited at a frozen node. Its caller repeated it at another node, and stored 100 jobs. The thaw deleted them all. A drop took the new space of that name. Both needed a hang-up that had not arrived, as behind a balancer.
- **Cause.** The node looked the name up when it read the request. The libraries do that before they send it.
- **Fix.** The request names the space's ID, as `?space_id=`, and gets `conflict` if the space has another. It is in the query, since some clients and proxies drop the body of a `DELETE`. The settings' version would have needed a new check in the catalog, whereas the ID already changes with each empty.
- **Test.** `TestADelayedEmptyOrDropDeletesNoLaterTuples`.
