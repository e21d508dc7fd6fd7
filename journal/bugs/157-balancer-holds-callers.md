# 157. HAProxy held the callers of a dead machine for a day

- **Found by** the testers of the connectors and of the operator's tools.
- **How it showed.** One node's machine went silent. A third of the waiting callers had no answer 90 s after their jobs were written, although they had a `timeout_ms` of 20 s.
- **Cause.** The file had `timeout server 24h`, did not probe its connections to the nodes, and left those of a node that was down open.
- **Fix.** It probes them, and ends the requests of a node that does not answer its check, which also covers a frozen process. A node that answers 503 only gets no new requests. Ending its requests too, as a plain
  `on-marked-down shutdown-sessions` does, could cut off replies in a planned stop. A request that could not be sent goes to another node.
- **Test.** `TestHAProxyEndsTheRequestsOfANodeThatHasFallenSilent` in `server`. By hand, 30 callers without IDs took 16,580 tuples through six planned stops, and none was lost or doubled.
- **Cost.** The callers of a node that pauses for over 3 s must repeat their requests.
