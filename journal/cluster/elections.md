# Elections without timers

**Problem.** Raft's election and heartbeat timers keep thousands of idle groups talking, wait a fixed time even when a connection has
plainly closed, and draw from `crypto/rand`, which a seed cannot replay.

**Design.** Raft is never ticked. News about nodes starts elections, and a leader sends heartbeats only until its followers have applied
everything. All times are counted in ticks, so a node's own pause does not look like another's silence.

The plan was to stagger the survivors' campaigns at random, but any stagger adds to every failover. Instead all survivors ask for
pre-votes at once, and when requests cross, the lesser log or the lower rank yields. Rank is a hash of group and replica, which
spreads the leaders. Random waits are left for retries.

A leader with a stuck disk still answers heartbeats, so no failure detector sees it. It hands over by itself, once a write has taken
0.4 s and a follower is keeping up.

**Measured.** In simulated time, with 20 ms ticks and a detector that takes 0.5 s, commits stall for at most 50 ms when the leader is
killed and at most 600 ms when it is frozen, cut off either way or has a stuck or full disk. Its return causes no election. With real
processes, 2,000 jobs/s and a load average near 80, one run each: the longest client stall was 129 ms killed and 733 ms frozen.

**Every kind of loss, on real processes.** `go run ./bench/failover` on 049817f: 4,000 jobs/s from 1,000 workers, with the nodes, the proxies and the
load on the same 4 cores of a busy machine. Its disks are the fault check's, which do not really sync. Each row is 20 trials, and gives any worker's longest wait in ms.

| The busiest leader is | Least | Worst | Worst after its return |
|---|---:|---:|---:|
| Killed | 48 | 106 | 71 |
| Frozen | 684 | 770 | 72 |
| Cut off from everyone | 680 | 729 | 60 |
| Cut off from its peers only | 573 | 946 | 62 |
| Left with a stuck disk | 27 | 553 | 50 |
| Left alone (6 trials) | 23 | 38 | 30 |

A leader cut off from its peers only is the closest to a second. It still answers pings, so its clients stay until it sends them away, which it
considers every 200 ms. Two trials with a stuck disk took 27 and 303 ms, and the rest over 500; I did not trace whether those two hit a leader that writes.

**Bugs found.** See also [voters that gave up too soon](../checks/long-stalls.md).

- *Followers waited for ever on a leader that had restarted.* Seeded runs ended with no leader. A follower that had itself just started
  heard from the leader's old process, and never saw the boot ID change. A hello or a vouching question from one's own leader now ends the
  belief in it, since a leader sends neither.
- *A stall of all three disks moved the leader.* The first rule was "a follower has synced more than I have", which also holds when the
  follower's last write ended just before the stall. The follower must now keep up with the log as it grows.
- *Reads hung when a group shrank to one voter.* Raft ends a read only on a heartbeat's response, and nobody was left to send one. The
  leader now starts a new term in that case.
- *A follower counted as stuck for up to 30 s after it had recovered,* because a quiet group does not ask again. This showed in the state
  printed by a failed seed. The mark now expires.
