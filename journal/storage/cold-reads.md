# Keeping the disk off the loop

## Problem

One goroutine runs all of a node's shards, and it read the disk itself: a block or postings for a search, a record for a named
request, a block to remove from. With everything in the page cache that takes 15 to 100 µs, so no run had shown it. A finish's
update was worse: with no index it scanned its whole bag at apply, on every replica.

## Searches

| Option | Verdict |
|---|---|
| Fail a read that would block (`RWF_NOWAIT`), and repeat it off the loop | Not built. Pebble takes a failed read for damage, and a simulation could not repeat it. |
| Run whole searches off the loop | Not built. They need the bag's unsaved blocks and the leader's reservations. |
| **Stop at the first thing not in memory, fetch it, and go on** | Searches could already be put down when their budget ran out, so a wait is one more reason to stop. |

A fetch only saves time. If what it brought has been evicted or outdated when the search comes back, the loop reads that one thing
itself, now from a cache, so a small cache starves nobody.

My first version fetched each cold bag separately. Walking a million bags would have taken a turn of the loop for each, so a walk
now reads 1,024 bags ahead.

## Applying

An entry cannot stop halfway, so its reads are fetched before it is applied, while only its shard waits. Decoding every entry twice
to find them would tax the campaign. Looking ahead only after a recent cold read would miss the first burst. So the leader, which has the
commands decoded, puts one byte before an entry that holds a name, a pick far from its bag's end, or a write among cold bags.

## A finish's updates

They cannot fail or be tried again, so the retry that a plain `update` uses was not open to them. Holding the entry until each
replica had an index would have stopped the job's shard for the whole build. Instead the leader searches first, a slice in each turn,
and logs a fact: "before number N there is only this match". Tuples never change, so that stays true, and the result is what a whole
scan would give. It looks on to a second match or the end, so that losing the first to a take costs no scan. Only that finish waits,
and later letters from the same shard, which must stay in order.

## Measured

`bench deep --cold --server-flag=--memory=128MiB --results 100000000 --jobs 2000000 --names 500000 --signatures 100000 --rate 4000
--duration 5s --timeout 5m`. Three nodes and the load share 4 CPUs, and other work shares the disk. Each node holds 1.4 GB, eleven times
its budget, and peaked at 127 to 130 MiB. `--cold` drops the tables from the page cache five times a second. That stands in for a
memory cgroup, which was not used. The disk is virtual, and its host may cache it.

| | Before (7e20b81) | Off the loop, two runs | Followers index on a core each, two runs | Final (33551d5) |
|---|---|---|---|---|
| First probe by ID; index complete, s | 6.9; 12.3 | 2.7, 2.9 | 6.6, 3.1 | 3.3 |
| Probe p99, present, ms | 2.1 | 1.6, **6.0** | **5.3, 12** | 2.2 |
| Probe p99, absent, ms | 1.0 | 2.5, 3.6 | **7.6, 15** | 3.2 |
| 8 probers beside the campaign: a second; p99, ms | 1,458; 10.6 | 525, 651: stalled ([indexes.md](indexes.md)) | 3,382, 2,683; 6.5, 7.6 | 3,487; **5.7** |
| A finish's p99, ms: empty | 9.8 | 9.1, 6.8 | 9.9, 9.1 | 6.1 |
| just after the load | 24 | 40, 15 | 15, 7.6 | **14** |
| full, later | 6.6 | 9.9, 8.6 | 14, 9.2 | 7.6 |
| beside the probers | 25 | 17, 19 | 13, 15 | 10 |
| beside an export | 27 | 13, 12 | 13, 14 | 14 |
| beside a drain | 101 | 21, 27 | 27, 22 | 19 |
| Named `out`s a second | 81,000 | 71,000, 77,000 | 70,000, 65,000 | 54,000 |
| Restart of all nodes, s | 0.22 | 0.51, 0.47 | 0.48, 0.50 | 0.54 |

Going off the loop costs a lone request some latency, and named requests some of their rate where cores are short. The campaign kept
98% of its offered rate or more in every phase of the last three columns, and every result was checked.

## Still on the loop

- A finish or a letter that writes to a bag that has left memory, and a directed `count` of one: one read each.
- The record of a named take that has to wait, that of an open one's home, and the notes of failed jobs.
- The first single take from a follower's cold bag, until reading ahead starts.
- An update whose first two matches are both taken between the leader's search and its entry scans on from the second.
