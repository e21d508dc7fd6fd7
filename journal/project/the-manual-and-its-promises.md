# The manual and its promises

**Problem.** A reader who wrote none of release 0.2 listed its 262 promises. That list also had 21 places where two pages disagreed, and 35 where the manual promises less than the five main promises.
The manual of 0.3 was read against it page by page. This is a reading, so it finds a promise that was reworded, and not one that the code breaks.

## Where two pages disagreed

| No. | Subject | Settled by |
|--:|---|---|
| 1 | What a named request's time-out means | The stronger statement, which the protocol already made: it changed nothing. The tuple that a retry returns was won by a try that was cut off. |
| 2 | How long a name lasts | The words. Emptying a space must free its names, or a campaign could not be run again. |
| 3 | Calls that outlast any outage | The code, in part: a crowded shard now keeps its records on disk ([20](../bugs/20-crowded-shard-forgets-a-take.md)), and writes for a silent shard wait in their library. A record still ends after a day, or the disk would fill. |
| 4 | The bound of 5 s | The words. The bound is the fault check's, and its row now points to the stated waits. |
| 5 | Moves that end within 90 s | The words. One page meant replicas, and the other leaders. |
| 6 | Who may vouch for a damaged disk | The code. The node refuses without `--accept-loss`. |
| 7 | Power cut or reboot | The words. A node cannot tell the two apart. |
| 8, 9, 10 | Which match is first | The words. The short statements now name priorities, or link to the whole rule. |
| 11 | Delays after an election | The code ([40](../bugs/40-crash-started-a-delay-again.md)). |
| 12 | Who sees a delayed tuple | The words. The protocol's area for them is how `cancel` works. |
| 13 | An export beside a move | The code ([27](../bugs/27-reads-beside-steering.md)). |
| 14 | A move into a space that is emptied | The words. The emptying is meant to delete them. |
| 15 | A claim that ends early | The words. Only somebody's request ends it. |
| 16 | How long a job is held ahead | The words. The longer time is for a shard that does not answer. |
| 17 | A loop whose bag never had a job | The code ([31](../bugs/31-until-done-without-a-job.md)). |
| 18 | A finish that brings no job | The words. |
| 19 | Named takes on a full disk | The code, in part ([a full disk](../storage/a-full-disk.md)). A named take frees no room, so its records have a bound. |
| 20, 21 | Local clusters on macOS; sizes of frames; default leases | The words. |

## Where the manual promises less than the five main promises

These are gone, or have shrunk.

| No. | Was | Now |
|--:|---|---|
| 1 | A crowded shard forgot a request after 10 min. | It remembers for a day, as any other. Without an end, 2 billion records would stay for ever. A name has none. |
| 6, 9 | An abandoned take was written back only while its library ran. | Its shard [undoes it](../requests/undoing-takes.md), and the error has an ID that recovers it. A caller that dies with the reply on its way cannot be told from one that has read it. |
| 7 | An open take on the command line could not be fetched later. | Gone ([19](../bugs/19-open-in-on-the-command-line.md)). |
| 16 | Scans, counts and `top` saw a tuple twice, or missed it, beside a move. | Gone. They are still not one instant over several shards, which would need those shards to pause together. |
| 26 | Named takes were refused in a disk's last 32 MiB. | Only once their records have taken 4 MiB. Claims still have a share of memory, since the node would otherwise be killed. |
| 30 | A library's writes for a silent shard ended as unknown. | They wait. HTTP has no library to wait in. |

These stay.

| No. | Exception | Why |
|--:|---|---|
| 2 | An acknowledged take is not answered again. | Its caller has said that it has the tuples, and a drain would otherwise free no disk. |
| 3 | Emptying a space forgets its names. | The same names must work in the next campaign. |
| 4, 5 | A name that is reused with other arguments may go unnoticed, and a refusal speaks for one try only. | Otherwise each named write would need a second shard, and would wait when that one is down. |
| 8 | A job may run twice. | A slow worker cannot be told from a dead one. The only other choice loses the job. |
| 10, 11 | A restore goes back in time, and emptying a space deletes what is on its way there. | That is what the operator asked for. |
| 12, 13 | Storage must honour `fsync`, and some copies of a folder are not told apart. | No program can see through those; see [copies](../cluster/copied-folders.md) and [branches](../cluster/branches.md). |
| 14, 15, 17 | Writes to several shards, and moves, are not one instant. | An atomic commit would make each shard wait for the others, against the fourth promise. |
| 18 | Delayed and claimed tuples are hidden. | That is their purpose. |
| 19 | A blocked open `rd` may miss a tuple that is taken at once. | A read reserves nothing. It is ordered after that take, so it is still linearizable. |
| 20 | A job's reads may be 2 s old. | They take effect when the job is claimed. Working ahead can be turned off. |
| 21 | An open take waits for its commit in flight. | A second attempt could take two tuples. |
| 22 | A named open take needs its name's home shard. | Known issue 89. |
| 23 | A rebooted replica waits to be vouched for. | Known issue 88. |
| 24 | A replica that is far behind does not count. | It cannot confirm an entry without the ones before it. |
| 25, 34 | Suspended takers of an open pattern delay a live one, which may then get an offer together with others. | A suspended taker cannot be told from a slow one, except by waiting. Only one of them takes the tuple. |
| 27, 29 | Without the catalog, a new token waits and a revoked one may work. | To ask the catalog for each request would stop all tuples whenever it is down. |
| 28 | Waits grow with round trips and load. | No bound holds on every network and machine. |
| 31 | A finish that also claims looks at one shard. | It is no probe, and says nothing about "none". |
| 32, 33 | Taking and putting back a hot tuple is a queue, and so is one bag. | Each take must wait for the last `out`. `update` and keys avoid that. |
| 35 | Separate requests peaked just under 200,000 a second on three servers. | It is a measurement. |
