# Work survives a cut link

## The problem

A server ends a silent machine's connection after 10 s, and its jobs came back 10 s later. So a cut of a minute discarded every run at that site, although its workers lived and kept their results.
No server can tell a cut link from a preempted machine.

## Options

| Option | Verdict |
|---|---|
| A default lease of minutes | Every crash would then hold up a campaign's end. |
| Return the job, but accept the first finish of any claim | Returned jobs go first, so they would run twice, which is the same waste. It also breaks "a late finish is refused". |
| Return it to the back of the bag, and let its old worker take it again by name | A claim would come back from the dead, and every count and `wait` would have to allow for that. |
| Spare the claim while its shard has a free job | It is the simplest, but a shard of a wide bag may be dry while others have plenty. A site that holds all the last jobs would also lose them, with nobody to run them again. |
| Spare it until a taker waits for its job | Chosen. It only ever adds to a lease, so no claim can end early by it. |

## The design

**What counts as silence.** The socket notes whether it has read the peer's end or reset. Anything else is silence: the kernel's time-out, a hang-up by the node, or the gateway's own death.
The kernel gives its error to only one caller, and a reader then sees a plain end of input, so the writes must note it too.

**Who waits.** A blocked take shows it directly. A pool's `Reserve` does not, since it stays at every dry shard, even with no taker. Only the gateway knows whether all shards are dry.
A standing call from each starving pool would double the parked calls of an idle fleet. So a leader that spares a match sends that `Reserve` a notice five times a second, and the gateway answers if it starves. With no spared claim, that costs nothing.

**What it costs.** A spared claim is logged once and then left alone. A sweep looks at each bag that has some, and at single claims only if a taker waits there.
One waiting worker brings back all its matches. Bringing back only enough for it would make a tail of short jobs wait 200 ms for each batch.

**The clock.** My first version logged the end by the cluster's clock. In seed 56 of `sim.TestSites` one node's calendar was two hours ahead, and the next leader ended every spared claim. A clock that stands still would have broken the five minutes instead.
The shard now logs a clock of its own twice a second while it spares any claim. The time is 220 s, so that 10 s of silence, six leases for a gateway that dies just then, and a few elections stay under five minutes.

**The return.** The library's tries to connect grew to 16 s each, within which the kernel repeats its first packet ever more seldom. A try to reach a port now ends after 2.5 s. The benchmark had hidden this,
because its dialer saw the link return at once. It now plays the kernel's retry. Machines then come back spread over about 3 s, by the jitter of their pauses, so no storm needed mending.

Three cases were found by reading. A spared claim that reaches its maximum age must cost a loss, as before, and not a try. Spared claims must give way when a shard has no room for more.
And `shardline work` sent its flag's default as if the user had set it.

## Results

[The manual](../speed/earlier-figures.md#far-sites) has the runs. No run was discarded, where release 0.3 discarded all, and the site was busy 3.3 to 3.5 s after the link returned.
Those seconds are the library's pause of up to 2 s, and its try to connect. The benchmark gives release 0.3 the same dialer, so it does not show what the shorter tries gain.
The tail was checked by tests and not measured: a waiting worker has a spared job within a second, in a narrow, a keyed and a wide bag.

## What is left

- A site's slots idle from the end of their jobs until the link is back. Holding a minute of jobs on each machine would cost every campaign's tail.
- `--time-limit` implies a maximum age of a minute more, which also ends a spared claim.
- A worker that is told to move, hangs up and is then cut off has six leases, and is not spared. Nor is one whose hang-up arrives just before the cut.
- A claim that times out within 200 ms may be missed by the sweep, and then brings no job back.
- Each election adds up to half a second, and a leader that has just restarted may start the lease itself again.
