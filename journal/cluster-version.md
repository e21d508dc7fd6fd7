# The cluster version

## The problem

Release 0.1 (b6b8831) documents a rolling upgrade, but its replicas panic on a command that they do not know and skip a field
that they do not know. The first change to the log would have killed the old nodes or, worse, let replicas differ in silence.
This came from reading the code, before any such change was made. Shared claims were the first.

## When the version rises

| Option | Verdict |
|---|---|
| An operator's command, after the last node | Rejected. It allows going back for longer, but a default cluster would never get its fixes. |
| Raise when all report support, and mark the folders afterwards | The first plan. A node can report, stop, and come back as the release before it hears of the raise. Its folder is unmarked, so it starts. It is now a planted bug. |
| Log an intention in the catalog, mark, then log the raise | Rejected on paper. A released node that applies the intention drops the field, and its copy of the catalog then differs from others with the same number. |
| Ask for the marks in the catalog leader's news, which is not logged, and log the raise when all report them | Chosen. The mark is durable, so no report can be out of date. |

Its cost: an old node that joins between the marks and the raise holds the cluster at version 1, with folders that cannot go
back. Upgrading or removing that node ends it. The catalog's leader is the only proposer, so it keeps joins and the raise apart
in memory, and the change itself needs no condition.

A mark does not cover an old copy of a folder. The release ignores any message whose first byte is not 1, so members put the
cluster version there. Only the refusal of a join still starts with 1, so that the release can print it.

## Gateways, leaders and followers learn at different moments

A leader could have refused or stripped a command that is ahead of its own catalog. A client that was told "version 2" would then
be charged a try at random. Instead only the gateway strips. A command that needs version 2 is then proof of the raise, and the
leader logs `Version` ahead of it. Followers need no catalog at all. The machine stops on a command that is ahead of its log, as
it does on an unknown one, so every simulation checks the order.

A client that moved to a gateway with an older catalog would have its `alone` dropped. So the hello repeats the highest version
that the client has seen, and such a gateway turns it away. Busy clients send no pings, so the raise comes with any reply.

## Backups

The released `shardline backup` decodes the catalog into its own struct and writes format 1, whatever the cluster holds. The
released `restore` would then open version 2 snapshots and drop what it does not know. The request now says what the program
supports, and an older one is refused. That breaks an old cron job loudly, which is better than a backup with a wrong label.

## Tries

The leader lists a shared claim among an `Expire`'s orphans unless it has passed its maximum age. The machine looks at `shared`
again, since a renewal with `alone` may be earlier in the log and not yet applied when the leader decides.

## Checks

- The real release and the new program, three nodes, with both ages of the Go and Python libraries at once: one node upgraded, two,
  one taken back, then all. One run did 6,700 jobs, each once, in 20 s with the builds, on a busy machine.
- 300 seeds of the ordinary simulation with an upgrade, and attempts to go back, during its first round of faults. None failed.
  The old program there is the new one with a lower `Config.Supports`, so only the first check runs the release's code.
- Four planted bugs, all caught.

## A failure that was not the version's

`TestOpenProbesEndWhileLeadersKeepMoving` failed after the first commit, with 5.9 s against a limit of 5 s. The extra entries had
only changed the run's timing. A trace showed round two missing on one shard after another. Replicas that had started from a
snapshot lacked the probe's mark, because marks were not saved. Checkpoints now hold them. The release ignores the key, and
drops it at its next checkpoint, so a stale mark cannot come back.

| Slowest probe, over seeds 1 to 16 | Over 5 s | Worst |
|---|--:|--:|
| Before the version | 3 | 6.7 s |
| With it | 7 | 6.2 s |
| With marks in checkpoints | 0 | 2.6 s |
