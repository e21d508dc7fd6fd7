# 97. Revoking a token lost the tuples that its takes had just won

- **Found by** a tester who followed leads.
- **How it showed.** Sixteen callers took in loops while their token was revoked. Five revocations lost 26 tuples over HTTP, and as many in Python.
- **Cause.** The node hung up with takes in flight. Only the client could fetch their outcomes, and it could no longer connect.
- **Fix.** The node cancels the client's requests and starts no others, but for undos and releases. It sends each answer, which is the result or `unauthorized`, and hangs up after the last, or after 10 s (`server/revoke.go`).
  A take that is still undecided then has an error with the ID that recovers it. The HTTP API's session stays connected until it has nothing left to undo.
- **A wrong guess.** The first plan was for the gateway to undo the unanswered takes. But a node that was paused may hold a stale copy of a take whose tuple the client has had from another node, and the undo would double it.
- **Tests.** `TestRevokingATokenLosesNoTuple` in `server`. `TestRevokingEndsLiveConnectionsAndSurvivesARestart` now expects the blocked take's refusal before the hang-up.
- **Cost.** A revoked connection stays open, unable to start anything, for up to 10 s if one of its shards is down.
