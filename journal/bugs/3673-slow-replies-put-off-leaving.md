# 3673. After a slow reply, a client was slow to leave a frozen node

- **Found by** the second reader of the fix of [3164](3164-restart-of-busy-servers.md).
- **How it showed.** A client took up to 3.9 s to leave a frozen node, where release 0.6 took 0.65 s.
- **Cause.** To spare a full node, the first ping waited for twice the time of recent replies. But a reply may also be slow for an election, a disk or another node, while its own node has time for pings.
- **Fix.** In Go and Python, that wait is at most 250 times what pongs have lately taken. So pongs of 1 ms leave it at 0.25 s, and from 14 ms on it is as before. On a full core, over half of all pongs took 16 ms or more.
- **What is left.** Beside slow pongs, and on links of over 14 ms, it is still 3.9 s after slow replies. So it always was for a take that has long been blocked.
- **Tests.** `session.TestSlowRepliesBesidePromptPongsDoNotPutOffLeaving` and `test_slow_replies_put_off_pings_only_beside_slow_pongs`. **The Go test of 3164 was changed:** its node's pongs now take 40 ms, where they took no time.

These are single runs of `bench fleet --shards 16 --job-length 12.7s --longest-job 20s --duration 26s`, with the nodes on one core of a full machine. The old rule's own runs differ threefold, so they rule out only a large cost.

| Rule | Slots | Pongs, thousands | Lost, % |
|---|--:|--:|--:|
| Replies alone | 200,000 | 10 | 2.4 |
| 100 times the pongs' time, which falls by halves | 200,000 | 13 | 2.2 |
| Replies alone | 270,000 | 17; 35 | 3.7; 11.5 |
| 100 times, by halves | 270,000 | 31 | 10.3 |
| **250 times, by quarters** | 270,000 | 31 | 9.0 |
