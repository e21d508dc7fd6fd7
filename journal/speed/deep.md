# Deep bags through real nodes

[storage.md](../storage/storage.md) and [indexes.md](../storage/indexes.md) give the design. This is what `shardline bench deep` measured at full size. Its last
step takes and checks every result and job. The conditions are those of [tails.md](tails.md): 12 shared CPUs of a busy VM, so rates are
floors and latencies ceilings. Memory is a node's highest resident size, with the default budget. The page cache is not in it.

## 1 million to 2 billion results on one shard

| | 1 million | 10 million | 100 million | 2 billion, on disk | 2 billion, in `/dev/shm` |
|---|---|---|---|---|---|
| Commit; load | c65cce7; 89 | c65cce7; 87 | c65cce7; 82 | 705c31a; 75–128 | 35fd9a5; 36–168 |
| Time to store | 0.2 s | 1.8 s | 18 s | 640 s | 357 s |
| Memory | 245 MiB | 578 MiB | 943 MiB | 593 MiB stored; 1,044 MiB indexing | **1,234 MiB** |
| Disk for each result | not yet saved | 14.5 B | 14.3 B | 13.95 B | 13.95 B |
| First probe by ID; index complete | 20 ms; 65 ms | 0.55 s; 0.81 s | 6.1 s; 9.5 s | over 110 s; stopped | 156 s; 247 s |
| Probe after that, p99: present, absent | 0.66, 0.85 ms | 0.82, 0.58 ms | 1.4, 1.2 ms | | 3.2, 2.6 ms |
| `in` by ID and `out` again, p99 | 5.1 ms | 3.5 ms | 5.5 ms | | 4.6 ms |
| `count`, p99 | 0.59 ms | 0.64 ms | 0.57 ms | right: 2,001,759,980 | 0.91 ms |
| Export, a second | 15 million | 12 million | 10 million | | 8.8 million |
| From `kill -9` to a right count | 0.15 s | 0.13 s | 0.09 s | | 0.15 s |
| Drain, a second; last tenth against first | 13 million; 5.5 | 8.9 million; 1.07 | 9.6 million; 0.97 | | 8.5 million; 0.91 |
| Disk free again after the drop | at once | 15 s | 5 s | | by the end of the drain |
| Every result checked | yes | yes | yes | **no** | yes: 2,041,799,980 |

- Up to 100 million: `deep --nodes 1 --results N --jobs 0 --names 0 --signatures 0 --workers 8 --rate 10 --duration 1s`. Disk for each
  result is from `stored_mib`.
- 2 billion: `deep --nodes 1 --replicas 1 --results 2000000000 --jobs 1000000 --names 200000 --signatures 1000000 --rate 4000 --timeout 10m`.
  I stopped the run on disk during its first probe, because the shared disk was running short. The second run kept its 28 GB in
  `/dev/shm`, so it shows nothing of a disk's syncs or cold reads.

Up to c65cce7 the drain ran alone; from 35fd9a5 it runs beside the campaign.

The first probe by a new field was the weak point ([indexes.md](../storage/indexes.md)). At 613b2f3, with the first command, 2 billion results in `/dev/shm`
and 4 CPUs that a run at lower priority shared, it took **41 s**, and the index was complete when it ended. Later probes had a p99 of 0.8 ms
present and 3.3 ms absent. That run stored 15 million results a second, exported 19 million and drained 23 million, used 1,170 MiB and 13.96 bytes
a result, restarted in 0.12 s, and checked all 2,000,042,880. The machine was far less crowded than for the table, so only part of each gain is the code's.

## The campaign on a full cluster

512 workers, at `--rate 4000` unless stated. Each cell is jobs a second, then a finish's p50 / p99 in ms.

| Run | Empty | Full | Beside an export | Beside a drain |
|---|---|---|---|---|
| 1 node, 90 million jobs, 100 million results | 3,941; 6.7 / 18 | 3,950; 6.4 / 19 | 3,859; 19 / 52 | |
| 1 node, 2 billion results on disk | 3,957; 6.4 / 20 | 3,944; 7.0 / 29 | | |
| 1 node, 2 billion results in `/dev/shm` | 3,979; 1.1 / 6.1 | 3,980; 1.2 / 7.1 | 3,922; 4.4 / 23 | 3,871; 5.5 / 40 |
| 3 replicas, 90 million jobs, 100 million results | 3,892; 11 / 32 | 3,898; 14 / 49 | 3,800; 26 / 59 | 3,628; 42 / 148 |
| The same with no `--rate` | 17,079; 20 / 45 | 17,500; 20 / 36 | 16,196; 22 / 41 | 12,473; 25 / 89 |

The first is `deep --nodes 1 --results 100000000 --jobs 90000000 --names 0 --signatures 0 --rate 4000`, at c65cce7 with a load of 82
to 114. It loaded 2.3 million jobs a second, exported 7.2 million results a second, restarted in 0.21 s and used 1,011 MiB. In the second,
the load rose from 93 to 124 between the two phases.

The rate of a full cluster was within 3% of an empty one's in all five. Its p99 was 1.08, 1.48, 1.16, 1.52 and 0.81 times the empty
one's, so two of five missed the 20% allowed. Phases are 10 s long and minutes apart, and this machine's noise is as large as that. An
export or a drain keeps the campaign going, but raises its p99 up to sixfold, and an unthrottled campaign lost 29% beside a drain.

The runs on 3 replicas are `deep --results 100000000 --jobs 90000000 --names 0 --signatures 0 --timeout 5m`, at 35fd9a5:

| | `--rate 4000`; load 77–94 | No `--rate`; load 36–64 |
|---|---|---|
| Memory | 1,028 MiB | 1,041 MiB |
| Jobs loaded, results stored, a second | 1.8 and 4.2 million | 2.3 and 4.4 million |
| Probe by ID, p99: present, absent | **5.1**, 4.6 ms | 3.7, 4.0 ms |
| Export and drain, a second | 4.9 and 4.7 million | 4.0 and 8.5 million |
| Restart of all three nodes | 0.47 s | 0.32 s |
| Rebuilding a lost node; the campaign's rate meanwhile | 21 s, 187 MiB/s; 98% | 14 s, 287 MiB/s; 84% |

Large answers have since been spaced out ([drain.md](../files/drain.md)). In those three runs in `/dev/shm`, a full cluster's p99 was 0.91, 0.92 and 1.05 times an
empty one's. On a shared disk with no page cache it was 0.8 to 4.4 times that in the seconds after the load, and 1.0 to 1.4 times later
([cold-reads.md](../storage/cold-reads.md)). I suspect the load's last checkpoints and compactions, but did not profile it.

## Names and signatures

`deep --nodes 1 --results 1000000 --jobs 0 --names 100000000 --signatures 1000000 --workers 512 --rate 100 --duration 1s --timeout 10m`, in `/dev/shm`,
on 4 CPUs that other runs shared. A repeated 1% of the names added nothing.

| | 7e20b81 | 613b2f3 |
|---|---|---|
| Most memory | 1,124 MiB | **1,191 MiB** |
| Stored | 2,594 MiB | 2,646 MiB |
| Named `out`s; signatures, a second | 114,000; 164,000 | 94,000; 172,000 |
| One `count` across the signatures | 6.9 s | **0.45 s** |
| Restart | 0.08 s | 1.1 s |

That count used to bring every bag into memory, 128 to a page. It now reads only their records, 1,024 at a time. On 3 nodes with a million signatures it went from
3.4 to 0.20 s.

## Not measured, or left

- **A page cache that counts against the cap.** That needs a memory cgroup, and this machine's are not ours to change. `--cold` stands in for it.
- **2 billion results on three replicas,** for lack of disk.
- **A piped `load` is still copied first.** A column's type depends on every row, a broken file must change nothing, and a repeated load is known by its
  rows. Writing rows as they arrive would give up all three.
