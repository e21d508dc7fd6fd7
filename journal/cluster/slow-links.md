# Slow links between nodes

**Problem.** Heartbeats share a connection with entries of up to 4 MiB. Any link that needs over half a second for one looked dead (bug 1015).

| Option | Verdict |
|---|---|
| Only keep the connection | The entry arrives. But a leader that needs that follower has resigned by then, and the gateway sends the write to the next. |
| Count every such peer as up, or give heartbeats their own lane | A leader behind a trickle would stall shards that have a sound majority without it. Not built. |
| **Wait only where a group has no majority of prompt links** | Chosen. A link counts as slow for a minute or more, so if all are slow, the second leader is waited for. |

The listener reports progress with a new receipt byte, which release 0.4 reads as a plain receipt. So the link to a node of 0.4 behaves as before.
The dialler's own queue was not used, because the kernel and proxies hide megabytes.

Real processes behind `tc` then showed three more causes, all with every link slow. These are single runs of one `out` of 3.9 MB.

| After | 8 Mbit/s | 2 Mbit/s |
|---|---|---|
| The rule above | 27 s, 58 MB | Not in 90 s |
| Raft's repeats of an append that is still crossing lose their entries | 17 s, 34 MB | Not in 90 s |
| A peer that had to be waited for is not blamed as a slow node, which had moved the leader | The same | 68 s once, and not in 90 s once |
| A gateway keeps each route for twice as long as all before it | The same | 233 s |
| With large calls, only an answer to a call resets that, and not one to a ping | Not run | 68 s |

With one node dead, the write takes what the link needs: 4.6 s at 8 Mbit/s, and 17 s at 2. A snapshot of 12 MB crosses 1 Mbit/s in 109 s, with 13.5 MB sent.

**Cost.** A node that has lately seen two of a group's three links congested waits for the next congestion too, where an election might have been quicker.

**Limit.** A connection that carries no receipt for 1.5 s still counts as broken. With all six links at 1 Mbit/s behind queues of 1.6 s, that happened often, and a second large write
was not confirmed in 250 s. That run was before the table's last row.
