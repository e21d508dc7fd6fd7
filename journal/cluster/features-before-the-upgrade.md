# New features on a cluster that is not yet upgraded

**Problem.** A node of 0.3 calls a request for a feature of 0.4 invalid. Users saw `unknown operation 33` for `watch`, `there is no administrative command` for a pause or a quota,
and `a delay is from 0 to 366 days` for a group. A worker takes `invalid` for its job's fault, so one whose jobs made groups parked them. Nodes of 0.4 refused the same features with the code `version`, in seven wordings.

| Option | Result |
|---|---|
| Check the cluster's version before each such call, as large values did | Not built for the others. Each feature needs its own check in both libraries, and a ping, since an idle client may not know of the raise. The loop sends finishes without waiting, and would have to search their tuples for a group. |
| **Replace the old node's refusal where the reply arrives** | Chosen. It is one small function in each library, which runs only for requests that were sent before version 4. The old node has refused the request, so nothing has changed. |

A new operation or command is known by its number or name. A group is known by 0.3's message, which can no longer change, and which no real delay gets, since both libraries check delays first.
New nodes give the same error, `wire.ErrNeedsUpgrade`. A worker whose finish gets it stops, and its job goes back to the bag.

**Wrong guess.** `work --record`, `history` and a worker for several spaces were thought to need version 4. They work on 0.3. `bag show` works as soon as the client's own node is new.

**Left.** A job that calls `put` gets the error itself, and fails with it like any other job that raises. An old node's HTTP API has its own messages.

The rolling upgrade's test asks an old and a new node for each feature (`internal/verify/upgrade/features_test.go`).
