# One loop per node, and streams to the leaders

## Problem

The placement hash puts a whole campaign on four shards (jobs, results, parameters, best score), and a
request costs about 13 µs of socket work against well under 1 µs of consensus once it is batched. So
batches must form across workers, and whole clusters must also run in a seeded simulation.

## Options

- **A goroutine per shard.** Uses more cores for one node's shards, but every job crosses four of them, a
  lone request pays a wake-up at each hop, and the simulation would need its own scheduler. Not built.
- **One loop per node,** with sockets, decoding and disk off it. Chosen. The estimate before writing it was
  6 µs of loop time per job on the node that leads the job shard, so about 160,000 jobs/s. See
  `campaign-speed.md` for what it turned out to be.

The cost is that one node cannot use more than one core for matching and applying. A large machine runs several nodes.

## Calls to a leader

A blocked take can wait for hours, and 100,000 of them must cost nothing. Two designs were considered.

- **A timer per call,** with registrations refreshed in batches. Cost grows with the number of waiters. Not built.
- **A numbered stream per node and shard** (`internal/core/link`). Either everything arrives in order or one side
  sees a gap, and then the caller sends all open calls again under a new epoch. One ping per stream covers
  every waiter. Chosen. A new epoch starts with an empty batch, so a wrong guess at the leader does not resend
  6,000 calls every tick.
