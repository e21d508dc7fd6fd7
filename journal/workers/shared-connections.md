# A machine's workers on one connection

## Problem

6,000 workers with a connection each send a packet each way for every job, and the servers' time goes to sockets. The published command had jobs of 29 ms, so it could not pass 207,000 jobs a second whatever the servers did.

## Options

| Design | |
|---|---|
| **One worker of many slots on each machine** | Chosen. `--jobs`, `processes=` and `WithSlots` already share a connection, and so do the goroutines of one Go client. The benchmark and the manual now show it. |
| An agent on each machine, which carries the connections of separate programs | Not built. Claims end with their connection, so it would have to release each program's claims itself, and its death would be that of all. It would also still send a request for each job. |

## Measured

`bench campaign --server-cpus 0-11 --workers 6000 --job-length 14ms --jobs 1000000 --duration 8s`, with the load on 20 other cores. No design can pass 428,000 jobs a second. Every run passed its audit.
In half the runs the host kept the processors waiting for over 100 s, and those are in the last column.

| Further flags | Quiet runs: thousand jobs/s; p99 of the wait | Servers' cores | Disturbed runs |
|---|---|--:|---|
| `--form reads` | 171; 40 ms | 8.7 | 72 and 102 |
| `--form reads --per-connection 64` | 213 and 216; 30 and 29 ms | 8.6 | 133 |
| `--form work --per-connection 64 --ahead 0` | 196; 35 ms | 8.3 | 119 and 110 |
| `--form work --per-connection 64` | **410 and 408; 0.1 ms** | 7.3 | 260 |

The target on shared connections was 275,000 at 25 ms. Only the last row meets it, and that is the library's default, which works ahead. Workers that hold one job each miss it, and so do those with a connection each, whose target was 225,000 at 30 ms.

Sharing saves packets, but each job is still a request: 40 µs of the servers' time, against 18 in the last row. The next thing to try is to let the slots of `--ahead 0` share one settle, and each wait for it.
