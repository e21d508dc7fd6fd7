# 75. A request over the frame limit is sent again for ever

**Found by** the reviewers of the clients and of the server.

**How it showed.** A Python job with eight `set`s of 400 kB stopped its loop in silence. Four HTTP `wait`s with seven stages of 1 MB stopped every other HTTP caller of the node.

**Cause.** A node hangs up on a frame over 6 MiB before it has read whose it is, and the client then resends it. Go added up some of a request's fields, but not its stages or groups. Python checked none.

**Fix.** Both libraries measure the frame before they first send it. Go skips that for requests without stages or groups, which the earlier check bounds.
A Python job counts its updates with its tuples, so the call that passes the limit raises. The same loop followed any request that a node could not decode, if its slot came after the bad key, as Python's does.
The node now looks the slot up for its refusal (`wire.IdentityIn`).

**Tests.** `session.TestARequestOverTheFrameLimitIsNeverSent` and `test_large_requests.py`.

**Cost.** Go encodes a request of nearly 6 MiB twice.
