# 154. With the catalog and one shard down, HTTP takes of healthy shards were ended

**Found by** the tester who followed the leads on the clients.

**How it showed.** Two of five nodes died. All 48 takes on shards with a majority ended with 503 after 6 to 8 s, at every living node.

**Cause.** A silent shard and a silent catalog made a node count as cut off, and it then ended all of its waiting HTTP requests.

**Fix.** The gateway judges each request, and tells the HTTP API's session of those that need a silent shard. A take or read with an open pattern goes on while the node reaches most of the shards that it has asked.
Ending it for any silent shard would have left the bug for open patterns. Ending it only if all are silent would have kept it for good on a minority that has one shard.

**Tests.** `gateway.TestOnlyRequestsThatAnotherNodeMayServeBetterAreToldOfACutOff`, and `server.TestANodeThatIsCutOffEndsItsWaitingHTTPRequests` for the requests that must still end.

**Cost.** None.
