# Thresholds and rare cases

The manual gives a number only if a user sets it or must plan for it; [manual.md](manual.md) says why. These are the other rules, as they stood when the manual was rewritten for 0.4. The code decides where the two differ.

## Overload

A cluster that is asked for too much slows down, and goes on working. The surplus waits at the clients' own nodes, before any log.
Each node sends a leader only as much as that can do in about 40 ms, and counts every kind of request. It goes on reading its
clients meanwhile, so pings, cancels and finishes get through, and a client that waits does not take its node for dead.

Heartbeats, Raft and leases never wait there, and a copy that a shard needs for its majority goes before other rebuilds. The rest goes by class:

1. **Endings:** finishes, releases, undos and the batch takes of collectors.
2. **Plain calls:** new claims, and all other small requests.
3. **Bulk:** writes of 64 KiB or more for one shard, and moves.

Each class may always use an eighth of what a leader takes. Bulk gets no more than that while the leader's node has small requests.
Within a class, spaces take turns, and so do the clients of a space. A light user therefore waits for one round, and not for the whole backlog.
Counts, scans, `top` and `held` take turns apart from these classes, once for all their shards.
HTTP callers share connections, and so share turns. Leaders do searches, scans and expiries about a millisecond at a time, so
a crowd of `wait`s may return later, and the last of very many claims may run out some seconds late.

A Go client or an HTTP node with many takes of one pattern sends only as many as the cluster has room for, and keeps the rest in order. It passes over those that would time out on their way.
A take that times out while it waits usually costs no write. If a client hangs up, its waiting requests are dropped, except for its endings and undos.

After a second, `status` and the dashboard say which nodes hold work back, and whether it waits for processors, for disks or the network, or for memory.

### Memory

Everything that waits is counted against a share of `--memory`. A full share affects heavy users only: a connection may always have 24 KiB of requests.

| What | Share | When it is full |
|---|---|---|
| Reads, takes and updates, at 1 KiB and eight copies of the pattern each | An eighth, and at least 24 MiB | Further ones get `overloaded`, unless their connection has at most an equal part among the heavy ones. The retry of a take that has won still gets its tuple. |
| Open patterns that are waited for, at 2.5 KiB and three copies of the pattern for each shard | Half less 192 MiB, up to 832 MiB, and at least an eighth. With 2 GiB that is 5,000 small patterns. | Patterns take turns, so a match may be found a few seconds late. Those of workers, or with several waiters, keep their places. Once those that queue would fill seven eighths, an `in` or `rd` with a new one gets `overloaded`. |
| Waiters at the node's leaders | Both of those shares | Those with a large pattern, or a selective one of their own, get `overloaded`. At a further quarter, all do. |
| Claims, at 256 to 450 bytes each beside their jobs and errors | A sixth | Further claims get `overloaded`, except in spaces that have few there. At a quarter more all do, but one space alone cannot cause that. A `finish` still succeeds, but brings no next job. |
| Writes that wait for their turn | A sixteenth | Connections with many unanswered requests are not read. |
| Writes that wait for an unreachable shard, or whose results do | An eighth | Further ones wait in their library, and over HTTP end as `outcome_unknown`. |
| Log entries, also those that wait to be applied | A sixteenth, up to 64 MiB | They are read back from the disk when they are needed. |
| Remembered requests | A sixteenth | They move to the disk, where they still answer retries. |
| Large replies, where a tuple that many share counts once | A sixteenth, and as much again for HTTP | Their requests are repeated later. HTTP connections that have not read 64 KiB in 5 s are closed. Small replies pass. |
| HTTP bodies over 64 KiB | A thirty-second | Further ones wait for up to a minute. |

These shares add up to more than the node has, so it also measures its memory as a whole. While that is nearly used up, the shares of requests, patterns and
waiting writes shrink, at most to those of a node of 128 MiB, and the node takes in large requests at 16 MiB a second.

### Connections

| When | The node |
|---|---|
| A client reads no replies | Closes that connection within 10 s, or sooner if memory is short. One that holds a claim is kept while its machine answers and memory allows. A library reconnects and asks again. |
| Clients bring very many claims | Takes them in a few thousand at a time, in turns. While two million wait, a client with over 8,192 gets `overloaded`, and tries again. |
| An HTTP caller has no valid token | Answers one request, and closes the connection. |
| Scrapers stop reading `/metrics` | Closes their connections after 10 s, and serves the others meanwhile. |
| Thousands of clients connect at once | Begins 140 TLS handshakes a second for each core, and more while it has time to spare. The first 420 for each core do not wait. Nor do other nodes, or clients that resume a session, as this release's libraries do when they lose their node. HTTP callers that use ALPN have a queue of their own. |
| It has its limit of connections | Refuses new clients with `overloaded`. Peers, `/metrics` and the health checks still get in. Tokens that have few connections get up to 512 more, and so do administrators. A low limit of open files reduces both reserves. |
| A worker's machine vanishes | Closes the connection after about 10 s. The worker's claims then run out. |

A node logs its limit as `max_connections`. It takes one connection for each 24 KiB of `--memory`, which is 87,000 with
2 GiB, and no more than its hard limit of open files (`ulimit -Hn`) allows. A quarter of those files, up to 4,096, are kept
for its disk and peers.

## A full disk

Taking tuples needs a little room before it frees any, so a node keeps a reserve and gives things up in turn:

| Free space is below | The node |
|---|---|
| 1.5 times the reserve | Writes no more indexes, so some searches are slower. It frees the disk of taken tuples within seconds. |
| The reserve | Refuses growth, until a quarter more than the reserve is free: new tuples, updates that make a tuple or enlarge one, and moves. Updates with IDs follow once their records have taken 4 MiB. A job that is parked keeps 64 bytes of its error. |
| Half the reserve | Pauses its shards while it frees room, for up to 5 s at a time. |
| 32 MiB | On its shards, refuses updates with IDs or with a new answer of over 1 KiB, and takes with IDs once their records have taken 4 MiB. |

Other takes, any number of drains, `cancel`, `space empty`, `space drop` and backups go on throughout, and a retry gets what its request has won.
If a move's batch left its space just before the disk filled, a probe, `cancel` or `wait` that it may match in the new space ends only once it has room to arrive.
Delays run throughout, and failed jobs come back. A tuple that falls due is copied, though. So on a shard that has no majority with 32 MiB free,
a node lets 4 MiB fall due, and beyond that as much in each space as is taken there. Other spaces cannot use up a space's first 64 KiB, or its first tuple.
Scattered takes free room once they have removed an eighth of the tuples among which they lie.

A named take frees no room, because the shard keeps its tuples for a retry. `export --drain`, and `shardline in` and `inp` without `--id`, acknowledge theirs once they are written, which frees them.

Another program may fill the disk without warning. So a node always holds 16 MiB and the size of its next checkpoint in ballast files, which it gives back to write that checkpoint and to start again.
On Linux 5.14 and later, a quota of the node's user or group counts as the size of its disk. Any other quota is noticed when a write fails. The node then gives its ballast back,
and acts as in its last 32 MiB until it has room for the ballast and 32 MiB more.

## A slow node

While a cluster has work, each node times round trips to the nodes that share its shards. The shortest trip of the last 10 to 20 minutes is the peer's distance.
A peer is slow if its trips have grown by four times as much as the others', and by its distance and a margin more. The margin is 20 ms for a quarter of the trips, or 3 ms for every trip of 0.4 s.
On Linux, a path that loses 2% of its packets counts as 200 ms longer. A node that most of its peers find slow hands over its leaderships and asks its clients to move.
The slow node keeps its replicas and closes no connection. `shardline status` names the node and the likely cause, and so does the node's log.

The node takes work again after 10 s of health, and after twice as long with each relapse, up to 10 minutes.

- Nothing moves if all nodes are slow, or if only one link is slow.
- Nothing moves if the node is slow from its own work: it logs over 40 MiB a second, uses nearly all its processors, or is behind although it gets most of one.
- Nothing moves if a node falls behind with work that a slow peer has just given up.
- A node that has always been far from the others is not slow. A node that has just been silent for under 5 s may count as slow.
- The margin of 3 ms applies to clusters of up to 32 nodes. A cluster of over 128 nodes allows 80 ms in place of 20, and waits 13 s before it acts.

## Copies of a folder

A copy of a data folder has the same node ID as its original. So each process also has a *start*, a number that every message carries. It
keeps its folder's start after a plain restart on the same machine. After a reboot, on another machine, or with a copied `--memory-dir`, it takes a later
start and waits to be vouched for. The other nodes keep each member's latest start on disk, and ignore all earlier ones.

| Case | What happens |
|---|---|
| A copy starts while the original runs on the same machine, with the same `--memory-dir` | It refuses to start. |
| Copies of all the nodes that hold replicas start | They become a *branch*: a cluster with the same ID and tuples, whose nodes and the originals ignore each other for good. So does a cluster that moves as a whole. |
| `dev` starts a copy of its whole folder | It also gets another cluster ID, which keeps the original's clients away. So does a folder that was moved to another file system. If nodes outside the folder hold replicas, `dev` refuses the copy while the original is in its place, and a folder of an earlier release at any port but its former one. |
| Copies of most of a shard's nodes start elsewhere, but not of all nodes | They wait, and `status` says why. `node vouch` makes them go on: with the nodes that answer, in place of silent originals, or else as a branch. It refuses a branch that would leave a shard without a majority, which needs a recovery. |
| Some folders are moved to other disks, and keep their addresses and `--memory-dir` | They go on once an unmoved node with replicas answers. |
| A copy starts at another address while the original answers | It is ignored, and the nodes that hear both log a warning. |
| The original is silent for a second, or stops | The copy takes its place once it has been vouched for, and gets what it lacks from the others. |
| The original, or an older copy, comes back | It learns that it was superseded, restarts itself, and waits as a copy does. |
| A folder that a branch began without starts again | It is ignored, since it may be a rehearsal's original. Empty it to add its machine. A lone copy of it rejoins as an empty node, and keeps its former data in `other-branch-*` until you delete that. A node that holds no replicas rejoins too. Both do so only after their own branch has been silent for 3 s, and only if the other answers at a `--join` address or a member's. |
| A partition shows the original to some nodes and the copy to others | At most one of the two is part of any majority. When the partition heals, one stays. |

Stop the process that you do not want: until then it takes over whenever the other pauses. The best way to make a second cluster is a backup.

A node knows a copy by its folder's inode and time of creation. A disk that was cloned block by block keeps those. It is known by starting on another machine with a new address, or on Linux with other network cards.
Such clones become a branch if all start together, and so does a cluster whose machines are all replaced at once. A snapshot of a disk from before that is then ignored, and its node needs an empty folder.

Releases 0.1 and 0.2 recorded none of this, and 0.3 no network card. So their folders become a branch if all are upgraded together, those of 0.3 only after a reboot. If a node is missing, the others wait 5 s for it and then go on without a branch.

A clone that keeps both its address and its network cards cannot know that it is one. A container has no cards of its own. Once such a clone has run, it must never meet its original.
If it does, and both have confirmed writes to one of its shards since the cloning, the nodes that hold that shard usually notice. They then ignore each other, and `status` says so.
They also notice if the rehearsal ran on most of a shard's other nodes too, whose own disks then meet the clone. That shard waits, and nothing is overwritten.
Originals that have kept running go on without the clone, even if it was made with its machine's memory, unless it was suspended after its use and resumes beside them.
Stop the clone, and start that node on its own disk. If that is gone, run `node vouch` for the others once the clone has stopped, or `recover` if they refuse.

Copy a folder only while its node is stopped. With `--replicas 1`, a file-by-file copy of a running node may count as older or damaged.

## Damage

Everything on disk has a checksum, and a node checks its stored tuples in the background, at 4 MiB a second.
A node that finds damage restarts in its own process, keeps what is sound, and gets the rest from
the other replicas.

| What is damaged | The node |
|---|---|
| `identity` or `data/catalog` | Reads the file's copy. |
| A table of the store | Copies the shards that it can read whole to a new store before it serves again. Each other replica keeps its log and its vote, and gets a snapshot. |
| The store's manifest, or all of the store | Keeps every log and vote, and gets a snapshot of each shard that its log cannot restore. It does the same if the disk has no room for a second store. It sets the old files aside. |
| One bit of a header or a state record in the log | Corrects it, and logs a warning. |
| Other records of the log | Skips them. Each replica that may have had a record there checks its disk against the others. A replica that needed one of those records does not vote until it has a snapshot. With `--replicas 2`, the other replica leads without its vote to send that. |
| All of the log, or both copies of either file or of both | Sets all its data aside, and goes on as with an empty folder. |

A disk that is not mounted is no damage. If an empty folder other than the one that the node last used, or a link that leads nowhere, stands in for `data` or `data/log`, the node refuses to start and changes nothing.
Mount the disk, or remove that folder if its data is lost. If lost data returns before the node has joined again, it is the same member. So it is if its log returns while the rest is still set aside. A file that a user has put in `data` stays there.

What a node sets aside is renamed to `set-aside-…`. It is deleted once the node has its replicas again. On a nearly full disk, it is
deleted as soon as every shard has a leader, and sound copies of the damaged ones have been offered. With `--replicas 1` the node stops instead of repairing, and changes nothing. With `--replicas 2` it
stops only in the table's last case.

A shard with a damaged log waits if its other replicas are missing or known to be older too. If they are gone for good, it needs a recovery.

## The catalog

The catalog holds the members, each shard's replicas, the spaces and the tokens. It is a Raft group with as many replicas as
a shard. Every node reports to the catalog's leader, gets the changes in return, and keeps a copy on disk. While the catalog has no leader,
tuples flow and shards elect leaders, but nothing in the catalog can change and no node can join. Commands on spaces then wait, as other
requests do. Commands on nodes and tokens end after 5 s with the cause, and are safe to repeat.

After a start, a node passes its copy on only once the catalog's leader has confirmed it, or its replicas have been vouched for.
A node's copy may be out of date, so no answer about spaces or tokens rests on it alone. Lists and backups read the catalog itself. Without the
catalog, a space's name is resolved once any shard confirms that its ID is in use, and an unknown token gets `unavailable`. The exception is a
revoked token on a node that has not heard of the revocation.

If most of the catalog's disks are gone for good, no node can join, no replica is rebuilt and no backup can be taken. That needs a recovery.

## Gateways

A client uses the addresses that it was given and some that it learns. A node with clients may link to every leader, so only
some nodes of a large cluster are gateways: all nodes in a cluster of 128, 64 in one of 256, and 32 in one of 512 or more, spread over the hosts. Gateway-only
nodes are always gateways, so add those to serve more clients. The other nodes redirect the libraries and the command line to a gateway,
and serve only clients that can reach no gateway or have fixed addresses. HTTP callers are not redirected: point them at a few nodes.

The cluster spreads the libraries' connections by itself. Each gateway gets an equal share, and the workers of one machine, as told by its host name,
use one gateway if they fit. So added nodes get workers within seconds, and a drained node hands its clients on. A client moves only after it has
reached the new node, and keeps its claims and requests. Clients stay in their `--zone` and on gateway-only nodes, and are not evened out while there are fewer than 16
for each gateway. HTTP callers and clients with fixed addresses are never moved.

While a wide or keyed bag is full, a claim gets a job from a shard that its own gateway leads. Those shards get workers in proportion to their jobs, so they run low together.
A shard on another node gets a share of this gateway's workers only for what it holds beyond twice their average.

No job is passed over for long. A shard that has had jobs for twice as long as the others, plus half a second, is served first. Up to twice a second, a gateway also sends one worker to another shard that has jobs,
taking those in turn. A collector takes batches mostly from its own gateway's shards, and from any other shard that nobody else empties.

## Noticing failures

Nodes that share a shard exchange a heartbeat every 100 ms. A node is down when its connection closes, or when no heartbeat
has made the round trip for five intervals. Time for which the observer itself was paused does not count.

| Case | Interval |
|---|---|
| A node with more than 25 such peers | 4 ms for each peer |
| A node of a cluster of more than 32, while none of its shards is in use | 300 ms |
| A node of a cluster of more than 128 | 400 ms |

In a busy cluster of up to 32 nodes on Linux, a node from which nothing at all arrives is down sooner: after two intervals and three times the slowest recent round trip.
If a node that was found down in this way returns within its five intervals, the observer goes by heartbeats alone for 10 minutes.

A busy node is not a dead one. A node that is behind with its work says so to its peers, and its heartbeats may then be up to 2 s later. The same holds while the observer is behind,
and while the round trips to all nodes are slow. A node that sends nothing gets no such time.

Each new connection looks its name up, and tries each of the name's addresses. While the resolver is slow or fails, its last answer is used.
A node closes a connection that was meant for another address after 1 s. A node also replaces a connection over which its member has not answered for 3 s.
So nodes find each other again when names lag behind addresses. The log names an address that keeps leading to the wrong node.

## What moves

| What | When |
|---|---|
| A node's replicas | It is drained or removed, or has been silent for `--rebuild-after`, and another node can take them. |
| One replica | It needlessly shares a zone or host with another replica of its shard, or its node has two more replicas than another node. Quiet shards go first. |
| The leaders of up to 8 busy shards, to one node | Their load has been level for some seconds, and that node would have at most 40,000 commands a second. A finish then saves a round trip. |
| The leader of a busy shard | Its node has 60,000 commands a second, is about the busiest of the shard's nodes, and the move clearly lowers the peak. The leader then stays for 30 s. |
| Any other leader | Its node leads two more shards than another replica's node. |

A node that logs over 2 MiB a second paces the copies that replace a lost node's replicas. It sends one at a time and rests for about three quarters of the time, so that a campaign goes on after a zone is lost.
A copy that would outlast the log ends at full speed.

Before a planned move of a leader, and when its node is drained, the successor builds the indexes that the leader is using. The move waits for that
for 15 s and a second for each 10,000 indexed tuples, up to 5 min. A node that stops or is slow only prefers a successor that has the indexes, and an election never waits.

A shard's load is its commands a second, where every 256 bytes count as one more command. The shard is busy if its load is at least 100, and four times
the load that seven in eight of its node's leaders reach. A shard whose load is mostly a share of wide bags' is never busy, since that load would not follow its leader.

A voter is removed only when its successor has a copy and a vote, and still answers. In between, the membership is *joint*: a majority is one of the old voters
and one of the new. So the replicas that stay can serve by themselves, even if both the old node and its successor fail, as when they share a zone. If the successor is
given up meanwhile, the old voter keeps its place. A restored shard goes from one voter to three in the same way.

A move ends once a majority of the new voters know that the old voter has gone. Until then `status` lists the old node among the shard's `replicas` or
`learners`. The `replicas` of a shard with no leader are the voters that its last move ended with. A silent node that shares its address with another is listed there by its ID, which is then its `listed_as`. A node with a nearly full disk is given nothing,
and one that has just returned is given no leader for 3 s. In `status`, a node that still lacks a replica is `copying`.

A disk is nearly full when its free space is below its **reserve**. That is a twentieth of the disk, within 256 MiB to 2 GiB, and never more than a quarter of the disk.

## Catching up

A replica that has fallen behind gets the entries that it missed from the log. For that, a node keeps a log of up to four times `--log-size` or the size of its
stored data, whichever is more. It never keeps more than a quarter of its free disk or 2 million entries, and keeps fewer entries with under 1 GiB of `--memory`.
A restart keeps that log, but reads it only if the node's store is damaged.
Once half of that log is used, or if it does not reach back far enough, the node also keeps a snapshot of each such shard beside it, so that the replica which lags can repair the others if their stores are lost.
It renews them as the log turns over, and deletes them once nobody lags. If whole snapshots are large, it keeps only what is new each time.
They use free disk, and are deleted as tuples need the room, so no write is refused because of them.
A replica that is further behind gets a copy of the whole shard while writes go on. A node sends four copies at a time, first those that give a shard its majority back.
If the disk cannot hold the copy beside the replica's outdated state, the node deletes that state first. `status` counts the replica as damaged until the copy has arrived.
If the copy does not fit even then, `status` names the node, which tries again until there is room.

## Scans

A shard keeps a view for each scan of several pages, with a copy of each match that is moved or updated meanwhile. Every replica has the view, in memory and on disk, so elections and restarts do not disturb a scan.

- A view lasts 10 minutes after its latest page. A shard keeps 4,096, and then drops the one that was read longest ago.
- A node's views may take an eighth of `--memory`. Then a move of their matches drops the large views whose clients have been gone for 3 s, and waits for the others for up to 20 s in all. Updates never wait, and drop views at half as much again.
- A view that is opened while a disk of its shard is nearly full, or before cluster version 4, lasts only until the next election. A disk in its last bytes drops the views that have copies.
- A scan without its view goes on unless a move or update whose pattern overlaps its own has changed a tuple since it came to that shard. Once a shard has seen over 256 patterns of moves and updates, or for one of over about 500 bytes, others with as many fields may count too. Then it fails with `scan_lost`. `export -o` and Python's `table` start again, and make five tries in all.

## The dashboard's figures

- The page reads `/v1/status`, `/v1/bags` and `/v1/spaces` every 2 s, or every 30 s while its tab
  is hidden. Counts are sums over shards, not one instant.
- A campaign is "finished" only if every job was done, every shard answered, no load of it is unfinished, no jobs of its name wait with other types,
  and no other campaign of its space is running that might feed it. It is a green "running" only once the open page has seen a job finish.
- "Complete" is the share of all the bag's jobs that are done, over all batches until the space is emptied. If the open page
  sees a campaign end and new jobs arrive, it shows "This batch" instead. A job that is taken without a claim, by `cancel` or by `in`, counts as cancelled, and one that is moved to another space leaves the total.
- The page measures rates itself. Its charts start when it is opened and keep 30 minutes.
- A rate covers the last 20 s. While jobs are claimed, it reaches back until it has seen 20 of them done and covers eight job lengths, so slow jobs give a steady figure.
  It leaves out the time before the workers started.
- "Tries are failing" means that they fail at least as often as they succeed. Failed tries include those that cost the job nothing, and are counted anew when a shard's leader changes.
  "Jobs have failed" outlasts that: it means that a job waits for another try, after it failed or lost its worker.
- "Nothing has finished" appears once the open page has seen no claimed job finish for 30 s, and for five of the usual gaps. If every claimed job is overdue, the page says so at once.
- While the nodes know too few job lengths to call a claim overdue, the card lists the oldest claims. It warns once every claim is 30 s old, or 3 s old if a restart has erased the lengths.
- The time left is the waiting and claimed jobs divided by the rate at which they are done or parked, with "or more" if others are delayed. Until the page has been open for eight job lengths, it goes by the median length. It does not know about rows that a `load` has yet to write.
- Each shard reports 1,024 keyed bags, its 32 largest other bags and its 32 most awaited patterns, and leaves out those over 512 bytes. A notice says
  when bags were left out. `shardline count` has no such limits.
- Each shard counts finished jobs in up to 1,024 bags. A new bag takes the place of the lowest counts where one space has the most bags of the same types, as jobs that begin with an ID do.

## Thousands marks and decimal marks in `load`

Numbers may have thousands marks and, in files split by semicolons or tabs, a decimal comma. A column of numbers like `1,234`
or `1.234` reads two ways there. `load` asks for `--decimal` in every case but these, and also if columns disagree about the mark.

| The column has | Its mark is decimal | Its mark is for thousands |
|---|---|---|
| `1.234` | Unless the other columns' only decimal mark is a comma | If it is, in a file with semicolons that shows thousands marks |
| `1,234` | If no column has a decimal point and another has decimal commas, or the file has semicolons and no number has a point | If the other columns' only decimal mark is a point, in a file that has tabs or shows thousands marks |

A file shows thousands marks by a smaller number such as `950` in that column, or by one like `1.234,5` in another.

In `smi` files and those split by commas, only `--decimal ,` or `--types` makes a comma decimal, so `"12,15"` is text. `load` asks about `"1,234"` there unless other
columns have decimal points and none has decimal commas, and about `1.234` if it is the other way round. A column of numbers like `180.159` counts as having decimal points beside `"1,234"` and `950`.
One counts as having decimal commas if `--types` makes it a number, or it starts as `-7,5` or `0,5` does. The latter does not hold under the name of a list, such as `atoms`.

## The dashboard's panels

| Panel | Shows |
|---|---|
| Notices | What is wrong and what to do: nodes that are down, shards without a leader or a majority, work that is held back, unfinished loads, and workers that wait to take `("job", ?int)` while the stored tuples are `("job", ?float)`. |
| Campaigns | Up to three bags whose tuples are claimed as jobs, running ones first: done, parked, claimed and waiting, the rate over time, and the time left. Below are its workers and job lengths, the jobs that wait at each priority, and the oldest overdue jobs. Delayed, cancelled and dropped jobs appear once there are some, and so do failed tries, with the last error. That goes once a job has finished and a minute has passed. Click the parked count to see those jobs. |
| Workers | For up to three patterns that workers claim by: plots of busy and idle slots, lost time, workers that come and go, and job lengths. |
| Best scores and sums | Plots of up to four values over time. For a bag that keeps its best N tuples, it is the best one's. For a lone tuple that is updated, it is its first float, or else its first int. |
| Other bags | The same for the next 100, each with its state, where "Given up" is cancelled plus dropped. A bag that is never claimed from shows its writes a second, and a time left while it shrinks. |
| Hot tuples | Bags of at most 16 tuples that are written or updated at least once a second, such as a counter. |
| Blocked patterns | The 20 patterns with the most waiting requests. While a node does not answer, or in a cluster that has nodes without clients, the figure for reads and for a keyed or open pattern says "or more". |
| Nodes | Each node's state, and the shards that it leads and holds. |
| Shards by leader | A square for each shard, shaded by its load on a logarithmic scale. Point at one for its replicas. |
| Try a pattern | For a pattern in the text notation: the counts, ten waiting matches, and up to 1,000 parked ones, grouped by error, whatever numbers that has. A tuple is cut after 1,000 characters. |

## Doubtful rows and partitions in `load`

| The row | The answer |
|---|---|
| Stands above the table, and could be a title or part of it | `--skip N`, `--header` or `--no-header` |
| Could be one cell, as `-7,5` or `17 CCO` could, or several | `--delimiter tab` for one; `--delimiter`, `--skip` or `--format smi` for several |
| Reads as a note, units or a sum such as `Mean`, and has no number or molecule where the other rows do; has neither the id nor the molecule that the others have; ends the file, and has none of the others' molecules and numbers, or is a full row labelled `Total`; repeats an unusual header of one word; or is a full row with `#` in front | `--notes skip` or `--notes load` |
| Is several full rows of a TSV file that a pair of quotes joins | `--notes load`, or mend the quotes |

For partitions, `load` looks at the folders below the one that all the files share, and at the `key=value` folders in which that one's path ends. A key that a file has as a column is not added again.
A value is text if pandas has recorded that, and otherwise gets a type as a cell does.

## Others

- A node makes up to 500,000 small delayed tuples appear a second, and starts or ends about 60,000 timers. The tuples of one request that have the same signature and delay share a timer.
- A node remembers the last 32,768 workers that have left, and a leader its last 16,384 take-backs, until they restart.
- A move of numbered jobs makes the new space keep all free numbers of their load which the pattern's second field allows, or the whole load's once it has 64 such records.
- From another machine, a pipe counts as the same load if it starts with what the first had given, up to 4 KiB.
- Of an existing file above 16 MiB, a drain checks 8 MiB at each end, or the start and the last gzip member.
- When Python's `jobs` comes straight back for more, each finish also claims the next job, which is released if the loop does not ask for it within 0.15 s.
- Go's client leaves a silent node about 0.7 s after a new request, or up to 3 s when nodes have lately been slow. A call that has been blocked for a while checks on its node every 3.5 s.
