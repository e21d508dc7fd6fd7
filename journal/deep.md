# Deep bags through real nodes

[storage.md](storage.md) and [indexes.md](indexes.md) give the design. This is what `shardline bench deep` measured at full size. Its last
step takes and checks every result and job. The conditions are those of [tails.md](tails.md): 12 shared CPUs of a busy VM, so rates are
floors and latencies ceilings. Memory is a node's highest resident size, with the default budget. The page cache is not in it.

## 1 million to 2 billion results on one shard

| | 1 million | 10 million | 100 million | 2 billion, on disk | 2 billion, in `/dev/shm` |
|---|---|---|---|---|---|
| Commit; load | c65cce7; 89 | c65cce7; 87 | c65cce7; 82 | 705c31a; 77–128 | 35fd9a5; still running |
| Time to store | 0.2 s | 1.8 s | 18 s | 640 s |  |
| Memory | 245 MiB | 578 MiB | 943 MiB | 593 MiB stored; 1,044 MiB indexing |  |
| Disk for each result | not yet saved | 14.5 B | 14.3 B | 13.95 B |  |
| First probe by ID; index complete | 20 ms; 65 ms | 0.55 s; 0.81 s | 6.1 s; 9.5 s | over 110 s; stopped |  |
| Probe after that, p99: present, absent | 0.66, 0.85 ms | 0.82, 0.58 ms | 1.4, 1.2 ms | |  |
| `in` by ID and `out` again, p99 | 5.1 ms | 3.5 ms | 5.5 ms | |  |
| `count`, p99 | 0.59 ms | 0.64 ms | 0.57 ms | right: 2,001,759,980 |  |
| Export, a second | 15 million | 12 million | 10 million | |  |
| From `kill -9` to a right count | 0.15 s | 0.13 s | 0.09 s | |  |
| Drain, a second; last tenth against first | 13 million; 5.5 | 8.9 million; 1.07 | 9.6 million; 0.97 | |  |
| Disk free again after the drop | at once | 15 s | 5 s | |  |
| Every result checked | yes | yes | yes | **no** |  |

- Up to 100 million: `deep --nodes 1 --results N --jobs 0 --names 0 --signatures 0 --workers 8 --rate 10 --duration 1s`. Disk for each
  result is from `stored_mib`.
- 2 billion: `deep --nodes 1 --replicas 1 --results 2000000000 --jobs 1000000 --names 200000 --signatures 1000000 --rate 4000 --timeout 10m`.
  I stopped the run on disk during its first probe, because the shared disk was running short. The second run kept its 28 GB in
  `/dev/shm`, so it shows nothing of a disk's syncs or cold reads.

The first probe by a new field is the weak point: it scans the bag while the index is built, and at 2 billion that takes minutes.

## The campaign on a full cluster

512 workers at `--rate 4000`. Each cell is jobs a second, then a finish's p50 / p99 in ms.

| Run | Empty | Full | Beside an export | Beside a drain |
|---|---|---|---|---|
| 1 node, 90 million jobs, 100 million results | 3,941; 6.7 / 18 | 3,950; 6.4 / 19 | 3,859; 19 / 52 | |
| 1 node, 2 billion results on disk | 3,957; 6.4 / 20 | 3,944; 7.0 / 29 | | |

The first is `deep --nodes 1 --results 100000000 --jobs 90000000 --names 0 --signatures 0 --rate 4000`, at c65cce7 with a load of 82
to 114. It loaded 2.3 million jobs a second, exported 7.2 million results a second, restarted in 0.21 s and used 1,011 MiB. In the second,
the load rose from 93 to 124 between the two phases.

## Not measured

- **A page cache that counts against the cap.** That needs a memory cgroup, and this machine's are not ours to change. The run with
  `--memory 256MiB` in [storage.md](storage.md) holds over ten times its budget, but its files stayed in the page cache.
- **2 billion results on three replicas,** for lack of disk.
