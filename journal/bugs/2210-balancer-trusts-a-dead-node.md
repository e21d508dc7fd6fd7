# 2210. HAProxy sent every request to a node that had just died

- **Found by.** CI, where `TestHAProxyServesTheShardsThatStillHaveALeader` once got a 503.
- **How it showed.** A death left a shard without a leader. The live nodes failed `/readyz` after 2 s, and HAProxy needs three checks, or 2 to 3 s, to mark the dead one down. In between, that was the only server of the preferred backend.
- **Cause.** The file preferred nodes that pass `/readyz`, and a request never leaves the backend that it was given.
- **Fix.** One backend, which checks `/readyz?shards=any`. A refused connection then goes on to a live node at once. The preference bought nothing: a node that is catching up is as good a gateway as any, and one that cannot reach a leader has its calls relayed.
- **Tried.** Backup servers in one backend passed the new test. But HAProxy's manual says that a backup is used only once all other servers are unavailable, so the request waits for the dead node to be marked down, with its three retries racing the three checks.
- **Test.** `server.TestHAProxyPassesOverADeadNodeThatItStillTakesForTheOnlyReadyOne`, whose stand-in nodes fix the order. It gets the 503 with the old file.
