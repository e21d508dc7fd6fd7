# Figures of earlier releases and builds

The manual has one set of figures, all of the present release. This is its performance page as it stood before that, for comparison. "Release 0.4" here means builds from before the release.

## Method

Unless a section says otherwise, the machine is a 32-vCPU AMD EPYC virtual machine with one disk. Three nodes with default settings share 12 CPUs,
and the load has the other 20. Each worker has its own connection. A figure is the median of three runs, with their range in brackets. The builds that
a table compares took turns. The machine's host has other tenants, which moves the p99 most, and other processors differ by up to twofold, so go by the ratios.

**Only the next three sections, and tables that name release 0.4, were measured on release 0.3 or later.** The others are of release 0.2, or with † of a slightly earlier build, beside release 0.1, Valkey 9.1 and PostgreSQL 18.

## Release 0.4

These are shorter runs than those of the next section, which has the command: 30 s for the main number, 6 s for the loop and 4 s for `single`. The main number has jobs of 29 ms in release 0.4, and of 34 ms in 0.3.

| Work | 0.4 | 0.3 |
|---|--:|--:|
| The main number, jobs/s | **162,000** (160,500–164,100) | 137,000 (129,500–137,300) |
| Its p99 of a take, ms | 19.5 (18.7–25.0) | 19.6 (17.5–40.4) |
| The library's loop, 64 workers with empty jobs, jobs/s | 1,030,000 (840,000–1,030,000), on another day | 519,000 (443,000–534,000) |
| One `out` and one `in`, 6,000 workers, operations/s | 225,000 (217,000–230,000) | 238,000 (230,000–242,000) |

## Release 0.3

The main number is the rate of 6,000 workers that each hold one job, of log-normal length, with a p99 of a take within 25 ms.

```sh
taskset -c 12-31 shardline bench campaign --workers 6000 --form reads --job-length 34ms --duration 60s --server-cpus 0-11
```

| Work | 0.3 | 0.2 |
|---|--:|--:|
| The main number, jobs/s | **136,000** (135,100–137,400) | 141,000 (128,300–141,200) |
| Its p99 of a take, ms | 18.2 (17.3–19.3) | 15.6 (15.0–37.6) |
| The library's loop, 64 workers with empty jobs for 10 s, jobs/s | 566,000 (526,000–568,000) | 594,000 (469,000–621,000) |
| One `out` and one `in` (`single`), 6,000 workers for 5 s, operations/s | 250,000 (244,000–264,000) | 302,000 (285,000–303,000) |

Large moves between spaces take up to twice as long as in 0.2.

## Short programs

These are jobs a second from start to exit, for eight `sh -c 'sleep 0.25; echo RESULT'` at once. Three nodes had six cores, and the worker six others.
`clients/python/bench/work_rate.py --cores 6 few-scripts scripts` measures them.

| Jobs | `shardline work --jobs 8 --until-done` | `xargs -P 8` |
|--:|--:|--:|
| 960 | 30.2 (29.9–30.3) | 31.4 (31.2–31.4) |
| 48 | 17.9 (17.8–17.9) | 31.1 (30.4–31.2) |

Most of the difference is that `work` ends a second after its last program. It also spends about 0.5 ms of processor time on each empty job,
so use `--persistent` for jobs of a few milliseconds.

## One job at a time

These runs are like those of the main number, on another day. The host was contended in one of the three rounds, which gives the bad end of each of 0.2's ranges.

| Workers use | Mean job | Jobs/s | p99 of a take, ms |
|---|--:|--:|--:|
| One request a job, with its reads in the claim (`--form reads`) | 34 ms | 131,100 (97,100–132,900) | 21.6 (20.7–47.9) |
| | 26 ms | 138,300 (120,400–153,000) | 31.0 (25.0–43.0) |
| Two requests a job (`--form calls`) | 40 ms | 103,000 (87,700–107,800) | 24.4 (20.9–43.8) |
| Release 0.1, two requests a job | 85 ms | 60,600 (59,400–61,200) | 23.6 (21.9–27.3) |
| | 100 ms | 52,900 (52,800–53,100) | 22.8 (22.1–23.8) |
| Valkey with `WAITAOF`, one commit a job, for 12 s | 600 ms | 8,980 (8,840–9,030) | 171 (155–194) |

Valkey's tail varies widely at this load: on another day it did 9,800 jobs/s at a p99 of 24 ms.

In the first row a job costs the servers 64 µs, the largest node uses 600 MiB, and workers spend 24% of their time waiting. The nodes use only 8.3 of
their 12 cores, because the limit is latency: a finish makes ten hops and two syncs in a row, and each grows with the load.

## The library's loop

`Work` claims ahead and finishes in batches (`--form work --jobs 1000000`; one worker has the default stock). With jobs that take no time, in runs of 3 to 8 s:

| Workers | Jobs/s | The best batching peer |
|---|--:|---|
| 1 | 142,000 (139,000–152,000) | PostgreSQL, 47,300 (39,200–49,900) |
| 64 | 464,000 (438,000–488,000) | Valkey, 118,600 (113,000–122,100) |
| 64, in a keyed space | 609,000 (575,000–662,000) | Four separate Valkeys with 512 workers, 306,000 (273,000–306,000) |
| 6,000 | 346,000 (308,000–360,000) | |
| 64, whose handler calls `Rd` itself † | 48,800 (48,000–52,000) | |
| One Python process on `space.work` † | 22,200 (19,900–23,500) | redis-py on Valkey, 21,400 (18,300–21,600) |

The peers run no loader or collector, and Valkey is not linearizable under failover. `space.work` uses a second core for its supervisor. The limit in
batches is each node's one loop that applies its shards' entries. A node then uses about 900 MiB, and 6,000 workers wait 310 ms at the p99.

## Worker time lost

This is the share of workers' time between the end of one job and the start of the next.

| 6,000 Go workers on `Work` | Lost | Release 0.1 |
|---|--:|--:|
| Jobs of 100 ms, for 10 s | 0.28% (0.21–0.29) | 10.1% (9.8–10.5), with two requests a job for 60 s |
| On separate machines, jobs of 1.3 s; one run of 90 s † | 0.041% | 0.87% in 20 s |
| The same, with a server cut off for 15 s of 35; one run † | 0.13% | |

A whole campaign has the figures for Python.

## Fleets of many slots

`shardline bench fleet` runs the campaign on simulated machines of 16 to 192 slots, and prints the share of their paid time that is lost. Each machine is one call of `Work` with default settings,
on a TLS connection of its own. A slot is paid for from its machine's boot until that is off. Each moment of it falls into one of these parts, which are also given for each site and over time.

| Part | The slot | In `lost_percent` |
|---|---|---|
| `idle_percent` | Had no job. | Yes |
| `discarded_percent` | Ran a job to its end, but the claim had been lost or given up. | Yes |
| `unstored_percent` | Ran a job to its end, but its machine went before the result was stored. | Yes |
| `counted_percent` | Ran a job whose results the collectors got. | No |
| `killed_percent`, `stopped_percent` | Was running a job when its machine went, without notice or with it. | No |
| `unended_percent` | Was still running a job when the benchmark stopped the machines. It waits for all runs that end within 30 s after `--duration`. | No |

| Question | Flags | Figure |
|---|---|---|
| A million slots in calm | `--slots 1000000 --warm-up 20s` | `idle_percent`, `server_us_per_job`, `unplanned_elections` |
| Short jobs | `--slots 250000 --job-length 1s --warm-up 20s` | The same |
| A server dies, and 30% of the machines go in waves | `--slots 1000000 --duration 3m --preempt 30 --kill-leader` | `lost_percent` |
| A site is cut off for a minute | `--slots 100000 --duration 2m --site share=3 --site rtt=80ms,cut-at=30s,cut-for=1m` | That site's `cut_runs_discarded_percent` and `busy_after_cut_s` |
| Short jobs far away | `--job-length 250ms --site rtt=240ms --warm-up 20s` | `idle_percent` |
| Large parameters behind a slow link | `--slots 62000 --params 15 --param-bytes 200000 --param-change 1m --site rtt=80ms,mbit=1000 --duration 3m --warm-up 1m` | `idle_percent` |
| Servers join a saturated cluster | `--slots 129000 --job-length 1s --node-cores 2 --join 6 --duration 90s` | `worst_rate_after_join_percent` |
| A million idle claims | `--slots 1000000 --job-length 1000h --warm-up 40s` | `server_cores`, `server_written_mb_per_s` |
| The busiest leader freezes | `--slots 6000 --machine-slots 1 --job-length 100ms --warm-up 15s --freeze-leader` | `max_wait_ms` |

bench/README.md says how machines and links are simulated, and how to measure release 0.3.

The three nodes share 12 CPUs, and have about 5 GiB of `--memory` each by default. A figure without a range is of one run.

```sh
taskset -c 12-31 shardline bench fleet --server-cpus 0-11 --slots 1000000 --duration 40s --warm-up 20s
```

| Fleet, in release 0.4 | Paid time lost, % | Jobs/s | The servers' time for a job, µs |
|---|--:|--:|--:|
| A million slots, jobs of 10 s | 0.012 (0.003–0.37) | 100,000 | 70 (70–75) |
| The same for three minutes, while a server dies and 30% of the machines go | 0.16 | 93,000 | 72 |
| 250,000 slots, jobs of 1 s | 0.01 | 250,000 | 27 |
| 10,000 slots, jobs of 0.25 s at a round trip of 240 ms | 0.015 | 40,000 | 50 |

Release 0.3 collapses at a million slots: after 40 s, under 3,000 are busy. This release has little to spare there on such servers. Two other runs on a freshly started, contended virtual machine lost 8.5 and 30%.
A second load generator, which starts all its slots at once in one process and counts that start, left a million slots 2.1% idle, and 250,000 slots 6%. Go's runtime is the limit there.
The machine's memory had been used before those runs, which matters much. The journal has the others.

## Far sites

These use the flags above. Four or five runs shared the machine, each with three or four cores for its nodes and as many for its machines. Release 0.4 ran each of the first three rows three times, and all else ran once.

| Question | Release 0.4 | Release 0.3 |
|---|--:|--:|
| A site of 25,000 slots is cut off for a minute: its runs that are discarded | **0** | 100% |
| The same: time from the link's return until it is busy, s | 3.5 (3.3–3.5) | 3.2 |
| 1,000 machines behind 1 Gbit/s read 15 parameters of 200 KB, of which one changes each minute: time busy | **99.99%** | Not verified within 250 s |
| The same with four parameters of 1 MB, from 50 to 170 s | 98.5% | Not run |

The site's slots are idle during the cut, once their jobs have ended. The benchmark's own dialer finds the link for both releases. The last two rows leave out the first downloads, which the link holds to about 30 s.

## Many claims

`bench/claims` starts three nodes on one machine. Each figure is one run, and the releases alternated.

| Work | Figure | Release 0.3 | This release |
|---|---|---|---|
| A million idle claims (`-cores 1 idle`, on a busy machine) | Cores | 1.54, 1.51, 1.47 | 0.07, 0.08, 0.07, 0.10 |
| | Log, MB/s | 2.4, 2.6, 2.3 | 0, 0, 0, 0 |
| Six nodes join beside 129,000 slots with jobs of 1 s (`-workers 1290 -slots 100 join`, on 32 cores) | The worst 2 s, as a share of the earlier median | 8, 59, 52% | 38, 77, 31% |
| | Thousands of jobs/s, 20 to 40 s after the join | 65, 95, 86 | 112, 124, 116 |

The join's row is of an earlier build. With one core for each node (`-cores 1 -workers 1000 -slots 12 -job-length 1ms -jobs 30000000 -singly join`), a saturated cluster kept 83% in its worst 2 s, and gained 2.1 times.

## More servers

These are single runs of `bench campaign` with default bags, on separate machines of 4 cores. The journal has the loads.

| Release 0.4 | 3 servers | 24 servers |
|---|--:|--:|
| `Work`, flat out: jobs/s in 5 steady seconds, by the servers' counts and not verified | 498,000 | 3,760,000 |
| A whole verified run of 10 s, on a build with smaller batches: jobs/s | 407,000 | 1,830,000 |
| 500 workers for each server, one job at a time: p99 of a take on two clusters, ms | 24 and 66 | 77 and 151 |

When six servers joined three saturated ones, the rate rose from 610,000 to 1,720,000 jobs/s in 21 s. It first fell for 6 s, to 30% at worst, and a worker waited 7 s for a job.

## Light load and other workloads

The rows marked † are runs of 5 s, in operations a second.

| Work | Release 0.2 | Release 0.1 |
|---|--:|--:|
| 6,000 workers with jobs of 1.4 s, for 15 s: cores that the three nodes use | 1.96 (1.81–1.97) | 3.78 (3.75–3.89) |
| The same: median take, ms | 4.8 (4.4–4.8) | 3.5 (3.3–3.7) |
| The same: p99 of a take, ms | 8.9 (8.8–9.7) | 6.8 (6.5–7.5) |
| One worker that waits for every job, for 2 s: jobs/s | 432 (329–444) | 411 (410–457) |
| One `out` and one `in`, 6,000 workers † | 294,000 (288,000–296,000) | 330,000 (321,000–335,000) |
| The same, one worker † | 1,070 (1,030–1,280) | 1,160 (1,080–1,370) |
| A hot tuple by `update` † | 300,000 (299,000–301,000) | 314,000 (309,000–317,000) |
| A hot tuple taken and put back † | 943 (923–961) | 991 (952–1,017) |
| Open takes, 512 workers † | 83,900 (79,500–87,100) | 82,600 (74,900–83,500) |

**Release 0.1 is faster** by 12% for plain requests from many workers, by 5% on a hot tuple, and by 1 to 2 ms a take at light load.
**PostgreSQL is about twice as fast** for a lone worker that waits for every job, because it needs one commit a job and Shardline needs two.

## Separate machines

The servers are 4-core virtual machines with TLS, and every worker is given every address. Tunnels join them, make a round trip 2 to 3 ms, and use the
servers' own cores. These are single runs of 12 to 25 s †. On three servers, with 6,000 workers on four other machines:

| Mean job | One request a job: jobs/s | Median and p99 of a take, ms | Release 0.1: jobs/s | Median and p99 |
|--:|--:|--:|--:|--:|
| 400 ms | 14,600 | 12 and 24 | 14,300 | 15 and 38 |
| 280 ms | 20,400 | 13 and 59 | 20,000 | 15 and 28 |
| 200 ms | 27,600 | 16 and 45 | 25,500 | 27 and 57 |
| 130 ms | 39,400 | 21 and 54 | 33,200 | 38 and 87 |

A finish takes five or six round trips in a row, so the network sets this tail. The library's loop hides it.

**Release 0.1 is probably faster at separate requests** here too. Offered 200,000 a second (`single --read`) in alternating runs, release 0.2 held 183,000 to 191,000
and release 0.1 held 198,000 to 199,500, or about 191,000 in a run that was cut short. Neither kept a p99 of 25 ms.

| In a keyed space | Result |
|---|---|
| `Work`, flat out | 170,000 jobs/s on 3 servers. On 24, 1,470,000, with more workers and collectors. |
| One request a job, on 24 servers | 64,000 jobs/s at a p99 of 31 ms, and 239,000 at 72 ms. No run kept 25 ms. |
| Nine servers added to three, under 18,000 workers | From 55,000 to 80,000 jobs/s within 25 s. The longest wait was 1.2 s. |
| 1,000 nodes on 25 machines | Ready within 20 s. One job at a time, 4,200 jobs/s at a p99 of 342 ms. |
| The same through `Work`, just after a machine was destroyed | An unsteady 60,000 jobs/s, and waits of up to 9.3 s |

## Sick servers

One of three separate servers is hit, under 6,000 workers that each hold one job. These are single runs.

| The server | Longest wait | Notes |
|---|--:|---|
| Goes silent; two runs | 0.79 and 0.89 s | Other servers' clients wait up to 0.35 s. |
| Gets 60 ms of delay, or loses 10% of its packets † | 1.1 s | It is judged slow after about 1.2 s, and gives up its shards and clients. |
| Is limited to 20 Mbit/s | 3.1 s | |
| Is starved of processor time † | 0.16 s | It is not judged slow, and the p99 stays at 36 to 88 ms. |

In `bench/chain`, three clients pass one tuple round, and the busiest leader's links suddenly get a delay. These are ranges over three to seven runs of release 0.4 in turn with 0.3, on four cores of a busy machine.

| Delay each way | Rate kept in the first 2 s | In the next 2 s | Release 0.3, in the next 2 s |
|--:|--:|--:|--:|
| 1 ms, which is too little to be noticed | 17 to 26% | 18 to 27% | 26 to 28% |
| 2 ms | 79 to 89% | 97 to 129% | 18 to 28% |
| 30 ms | 43 to 80% | 47 to 110% | 89 to 133% |

## Crowds

In `bench/crowd`, 15,800 clients with TLS arrive while others work flat out. These are ranges over three runs.

| The crowd | Release 0.4: all served in | The others' rate meanwhile | Release 0.3: all served in | The others' rate |
|---|--:|--:|--:|--:|
| Connects at once | 7.3 to 8.8 s | 85 to 88% | 3.9 to 5.9 s | 50 to 67% |
| Loses its node | 1.6 to 1.8 s | 30 to 33% | 2.9 to 3.1 s | 39 to 44% |

## A whole campaign

One run of the rehearsal, on a slightly earlier build: 6,000 Python workers on 700 virtual machines, five 4-core servers with TLS, 90 million jobs of 1.25 s, and ten minutes.
The busiest leader lost power, the next was slowed by 100 ms, and the third was replaced with an empty machine. Meanwhile ten machines broke, a tenth of the
workers were killed, and more jobs were loaded. No job was lost, counted twice or wrongly parked.

| | Whole run | Settled, with no server fault |
|---|--:|--:|
| Tuple operations a second, at 49 a job | 228,600 | |
| Worker time lost between jobs | 0.20% | 0.07 to 0.08% |
| The same, with the start and the jobs' own takes and probes | 0.51% | 0.20 to 0.23% |
| Longest wait between jobs | 1.5 s | 0.12 s |
| Longest of the jobs' own calls | 2.0 s | 0.14 s |

The busiest server used up to 96% of its cores, tunnels included, and no server's process passed 1.5 cores or 900 MiB.

## Steering, searching and greedy clients

These are single runs † on one machine, which was busy with other work except in the last two rows.

| Work | Result |
|---|---|
| 50 urgent jobs behind 90 million | All have started within 0.22 s. |
| 10 million delays fall due at once | All appear within 20 s, or 6.8 s in a keyed space. |
| `move` of 10 million tuples to another priority | 1.1 s |
| `move` of a range's scattered matches among 12 million | 45,000 to 120,000 a second |
| `top` of 10 among 100 million results | 13 ms, and 0.68 s for a field's first. That takes 1.6 s on 4 CPUs. |
| `count` of a range with 10,000 of those results | 0.13 s at the end of the scores, and 0.68 s in their middle |
| `held` lists 6,000 claims; 990,000 | 21 ms; 2.8 to 4.0 s |
| p99 of small requests beside floods of scans, `top`s, counts or moves (`bench/greedy`) | 4 to 18 ms, against 2.2 ms alone |
| The same beside 4 writers of 1 MiB batches; beside 300 that take and write 1 MB | 26 ms; 149 ms |

## Overload

Each row is one or two runs of `shardline bench overload --duration 30s --server-cpus 0-2` with a `--form` and `--factor`. Three nodes shared three cores, and the load had seven others.
Three runs shared the machine and its disk. At most 300,000 jobs are open at once. No run had an unplanned election or lost a claim, apart from the killed node's elections.

| Form | Times the capacity | Share of the peak rate | A light user's p99, ms | The same in another space | The first's p99 before and after, ms |
|---|--:|--:|--:|--:|--:|
| `work` | 2 | 162% | 124 | 137 | 51; 81 |
| `work` | 10 | 135% | 188 | 187 | 74; 60 |
| `calls` | 2 | 117% | 197 | 173 | 13; 20 |
| `calls` | 10 | 106–107% | 206–213 | 158–211 | 10–12; 18–27 |
| `calls`, with `--kill-leader` | 10 | 131% | 196 | 196 | 14; 16 |
| `timeouts` | 2 | 91% | 209 | 184 | 15; 30 |
| `timeouts` | 10 | 74–79% | 251–283 | 187–256 | 9–10; 20–22 |
| `plain` | 2 | 57% | 127 | 186 | 11; 15 |
| `plain` | 10 | 80% | 177 | 202 | 11; 18 |
| `python`, for 60 s | 10 | 113% | 48 | 60 | 12; 11 |
| `http`, for 60 s | 10 | 116% | 202 | 70 | 7; 6 |

The peak is the rate of 5 s with 4,000 jobs open, or 400 over HTTP. For `work`, `python` and `http`, the factor multiplies that number.

Beside 16 writes of 1 MiB at a time (`--form large --factor 16 --server-cpus 0-11`, three runs), small requests have a p99 of 15 to 19 ms, which is 8 to 11 times their own. The writer gets 144 to 190 MiB/s.

## Large values

`bench/values` stores and reads 500 MB of random bytes in release 0.4, while another client writes a small tuple each millisecond. Alone, those have a p99 of 4.2 ms (2.0–9.8). The machine's host was busy in two of the three runs.

| Step | MB/s | p99 of the small writes, ms |
|---|--:|--:|
| Put | 171 (110–218) | 26 (22–36) |
| The first get, at once, into a cache on the nodes' disk | 265 (206–272) | 107 (77–128), before a fix |
| A get from the cache | 956 (952–1,003) | 6.1 (4.2–6.2) |
| A later get without the cache | 614 (575–703) | 5.4 (4.6–5.6) |

`clients/python/bench/values.py` times a put and the first get of a file, in milliseconds. Its nodes have eight shards and all the CPUs. The last two rows include the start of a program.

| Interface | Put 1 kB | Get 1 kB | Put 200 MB | Get 200 MB |
|---|--:|--:|--:|--:|
| Python | 3.8 | 2.2 | 1,340 | 450 |
| The command line | 24 | 22 | 820 | 560 |
| HTTP, with `curl` | 15 | 12 | 750 | 490 |

## Deep bags

These are figures of release 0.1, from `shardline bench deep` on one shard of one node. The page cache is not in the memory figures.

| Results | 1 million | 10 million | 100 million | 2 billion |
|---|---|---|---|---|
| Time to store | 0.2 s | 1.8 s | 6.9 s | about 135 s |
| Memory | 245 MiB | 578 MiB | 1,080 MiB | 1,170 MiB |
| Disk for each | | 14.5 B | 13.2 B | 14.0 B |
| First look-up by a new field, while its index is built | 20 ms | 0.55 s | 1.4 s | 41 s |
| Later look-ups, p99 | 0.9 ms | 0.8 ms | 0.9 ms | 3.3 ms |

While tuples are being written, exports and drains of stored tuples are paced to 2.4 million a second.

## Files

Three nodes had six cores, and the client six others (`clients/python/bench/files.py --rows 5000000`). Loads had 5 million rows, and exports 20 million results. A job has a SMILES string of 50 letters, and a result has three numbers.

| Work | Million rows a second |
|---|---|
| `load` of jobs: CSV; JSON Lines | 2.2 (1.6–2.2); 2.0 (2.0–2.1) |
| SMILES; gzipped SMILES | 2.6 (2.3–2.7); 2.5 (2.3–3.0) |
| Parquet; a Polars frame | 2.6 (2.3–2.7); 1.9 (1.7–2.0) |
| `load` of results: Parquet; a pandas frame; a DuckDB relation | 5.0 (4.5–5.1); 4.9 (4.2–5.3); 4.6 (4.3–4.8) |
| `export` to Parquet | 16 (15–17) |
| Python's `table` | 7.7 (7.5–10.8) |
| A drain to a Parquet file, in two runs | 8.9 and 10.2 |

## Sizing

| For | Run |
|---|---|
| Up to 6,000 workers and 14,000 jobs/s, with takes of about 25 ms | Four 4-core servers. Three are enough for the speed, and the fourth lets a lost one be rebuilt. They do 39,000 jobs/s if takes may last twice as long. |
| More jobs a second | The library's loop first. Then one 4-core server for each 75,000 jobs/s, which is half of what they do flat out. The bag spreads over them by itself. 24 is the largest number measured. Found the cluster with at least as many shards as servers. |
| More workers | One server for each 5,000 with short tails, or each 10,000 without; an open-file limit above that, and 30 KiB of `--memory` for each. Leave room for one server's workers on the others. |
| More slots | 12 cores in all for a million slots with jobs of 10 s, or for 250,000 with jobs of 1 s. Either keeps about 7 busy. Also 3 KiB of `--memory` for each claim that a node has a replica of. On three nodes, a million slots thus need 3 GiB each, which is the default on a machine of 24 GiB. |
| Results | About 10 bytes of disk for each copy of a small one, more with indexes, and a few GiB for the log, which grows while a replica is away. A large bag is shared among the servers. |
| Short waits | Disks that sync in about a millisecond, and a quick network. A finish waits for about four syncs. More servers do not shorten it. |

Run one node for every six cores or so. In a keyed space through `Work` †, three nodes did 553,000 jobs/s on 9 cores and 767,000 on 18, where six nodes did
809,000. Larger machines were not measured.
