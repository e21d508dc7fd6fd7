# Stopping a run that has lost its claim

A job that was taken back ran on, so a hung one kept its slot, and `work --until-done` outlived its campaign ([1822](../bugs/1822-lost-run-goes-on.md)). Second copies need the same notice for the run that loses.

## The design

A leader already lists the claims that have ended in its answers to a gateway's heartbeats and reports, so that the gateway can forget them. The gateway now passes those on in a frame of its own. Nothing new is logged or sent between nodes, so it works as soon as the worker's own node is upgraded.

- **No notice is acknowledged.** A gateway reports all its claims to each new leader, and a client lists all its own on each new connection. Both are answered with those that have ended. `models/lost_claims.pml` checks that.
- **A notice can overtake its grant,** which may wait for its reads, or be paced for its size. The session remembers such a notice until the connection ends.
- **A slow finish looks like a loss,** since it is answered only once its results are stored. The gateway leaves out the claims that the client's unanswered requests end.
- **The session has one hook,** `WatchClaim`, which fires whenever it stops holding a claim. So a take-back on the worker's own connection, or a refused renewal, stops the run too.
- **The loop still releases the claim.** A leader also lists a claim whose worker has moved on to a later connection. If that ever reached a live one, the job would only run again.
- **A batch stops when its last claim goes.** Stopping at the first would waste the other jobs' work.

While nothing is lost, the servers do no more than before. A job costs its worker one lock of the session. A slot's runs share one context, since a context for each job would take the loop's own lock twice.

## Options

| Option | Outcome |
|---|---|
| Each running job renews now and then | Argued only. A million slots would make 100,000 requests a second to learn of a loss within 10 s. |
| The session asks its node which claims have ended, as it does when they pile up | Argued only. It needs no new frame, but every worker sends its whole list again and again. |
| The worker confirms each notice with a renewal | Argued only. It makes the stop exact, but a refused renewal is logged, and the release already covers a wrong notice. |

A job that waits for a missing read still renews every 10 s. That also serves detached claims and nodes of 0.5, which bring no notice.
