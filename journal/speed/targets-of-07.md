# The targets of 0.7, measured against 0.6

Release 0.6 (8aa5356f) and 841f12a9 took turns on 32 AMD EPYC cores that ran nothing else, three runs each, in two sittings. The second built 1c2b5a46, which has the same code. Both sides were built by `make build`, with their own compiler's profiles. Every run that ended passed its checks. Those that did not end are named below.

| Processor seconds lost to the host, in each run | 0.6 | 0.7 |
|---|---|---|
| The first sitting: jobs, overloads, calls and the campaign | 6; 7; 8 | 5; 3; 22 |
| The second: worker loops, the boot and the restarts | 8; 5; 1 | 5; 10; 5 |

## The targets

| Work | Target | 0.6 | 0.7 | Verdict |
|---|---|---|---|---|
| Plain operations, thousands a second | 250, and never under 200 | 190; 203; 181 | 209; 225; 212 | **250 is missed** by 15%. |
| Overload, `plain`, % of the peak | 90 | 61; 103; 83 | 85; 89; 99 | **Missed in two runs** |
| Overload, `timeouts` | 90 | 26; 34; 99 | 105; 95; 102 | Met |
| A million slots boot on four cores, % lost | Under 5 | Not ended after 72 s; 31.6; 35.0 | 1.6; 7.8; 6.0 | **Missed in two runs** |
| Restarts in turn, idle seconds for each slot | Under 1 | Not run | 0.0; 0.0; 0.0 | Met in every run |

The cost of a small save was not measured, for lack of time. Neither were the waves of saves, nor three million slots.

## A job's path

```sh
taskset -c 12-31 shardline bench campaign --workers 64 --form work --jobs 1000000 --duration 6s --server-cpus 0-11
taskset -c 12-31 shardline bench campaign --workers 6000 --form reads --job-length 14ms --jobs 1000000 --duration 8s --server-cpus 0-11
taskset -c 12-31 shardline bench single --workers 6000 --duration 5s --server-cpus 0-11
taskset -c 26-31 shardline bench fleet --campaign bundles --compress 480 --slots 4000 --machine-slots 8,16 --work 30s --duration 55s --kill-leader --fault-at 15s --seed 1 --server-cpus 16-25
```

| | 0.6 | 0.7 |
|---|---|---|
| `work`, thousand jobs a second | 439; 979; 1,055 | 1,047; 1,040; 974 |
| `reads`, thousand jobs a second | 165; 176; 172 | 176; 178; 166 |
| Its p99 of the wait for a job, ms | 46; 40; 41 | 42; 41; 46 |
| `single`, p99 of a take, ms | 52; 48; 58 | 49; 44; 48 |
| The campaign, % of the bill lost | 3.95; 3.66; 3.83 | 3.85; 3.78; 3.63 |
| Its end, s | 10.1; 7.8; 9.0 | 9.8; 9.5; 8.6 |
| Its servers' time for a job with 29 saves, µs | 3,471; 3,447; 3,445 | 3,394; 3,396; 3,393 |

The 439 was the first work on a fresh machine. Every campaign was complete, with no job parked and no worker's error.

`bench/interfaces -seed 1 -only ROWS` ran on three nodes with their data in memory. For the first four rows, the nodes had cores 0 to 7 and the caller 8 to 15, beside the campaign. The last row shared eight cores with its nodes, beside three other such clusters. Each cell has 0.6 and then 0.7.

| Median ms | Go | Python | HTTP | Command |
|---|---|---|---|---|
| Claim and finish, tiny | 1.89; 2.08; 1.85 → 2.33; 2.15; 1.79 | 2.44; 2.36; 2.32 → 2.57; 2.63; 2.17 | 2.09; 2.56; 2.29 → 2.80; 2.71; 2.22 | 42; 40; 40 → 44; 43; 43 |
| The same, 1 MiB | 5.03; 4.96; 4.74 → 5.20; 6.49; 4.49 | 6.55; 6.40; 6.97 → 7.38; 8.43; 7.10 | 9.76; 8.35; 10 → 9.92; 9.78; 7.12 | 63; 57; 67 → 69; 66; 63 |
| `out` of 50,000 | 53; 49; 46 → 53; 52; 47 | 139; 100; 117 → 107; 98; 113 | 118; 118; 127 → 110; 116; 115 | 138; 143; 166 → 159; 165; 136 |
| `in` of 50,000 | 38; 40; 37 → 38; 39; 29 | 31; 34; 32 → 37; 45; 31 | 33; 51; 39 → 53; 56; 39 | 99; 106; 102 → 103; 100; 94 |
| Working ahead on 100 jobs of 32 KiB | 36; 35; 36 → 39; 42; 33 | 395; 374; 402 → 368; 435; 460 | | 1,980; 2,066; 2,069 → 2,068; 2,179; 2,069 |

**Two cells were slower in every run:** the command's tiny claim and finish, by 7%, and Python's with 1 MiB, by 13%. The medians of the other tiny claims rose by 9 to 18%, and Python's working ahead by 10%, but their ranges overlap. No cause was looked for.

**Three rows did not end on either side:** `work` with 300 jobs and with 100 of 32 KiB, and working ahead on 2,000. They ran into my limit of 60 s for all rows in the first sitting, and of 20 s for each in the second. Each was then in the command's turn. A script's job took 20 ms in the row that ended, on both sides, where it [once took 6](interfaces.md). That deserves a look.

## Overloads

Both sides had 0.7's generator, with its four collectors. Its two files, `overload.go` and `overload_jobs.go`, were copied into 0.6, so that each side kept its own library, which `--server-program` would not do. The two forms ran at the same time, on one disk.

```sh
taskset -c 2-15 shardline bench overload --form plain --factor 10 --duration 10s --server-cpus 0-1 &
taskset -c 18-31 shardline bench overload --form timeouts --factor 10 --duration 10s --server-cpus 16-17
```

| | `plain`, 0.6 | 0.7 | `timeouts`, 0.6 | 0.7 |
|---|---|---|---|---|
| The peak, thousand jobs a second | 67; 53; 62 | 71; 70; 66 | 33; 40; 32 | 44; 46; 44 |
| Offered | 69; 84; 81 | 90; 93; 95 | 60; 149; 237 | 290; 290; 295 |
| Done in the overload | 41; 54; 52 | 60; 63; 65 | 9; 14; 31 | 46; 43; 45 |
| A light user's p99, ms | 117; 140; 138 | 134; 135; 118 | 79; 105; 161 | **216; 214; 244** |
| Uncollected results, thousands | 807; 51; 22 | 38; 3; 243 | 86; 48; 226 | 206; 211; 213 |

No run had an unplanned election. The generator did not reach ten times the peak, and in `plain` only 1.3 to 1.4 times. With time-outs a light user waits twice as long as in 0.6, beside three times the work. [A contended host](../requests/cost-of-an-overload.md#rates) gave far lower shares.

## A million slots

```sh
taskset -c 12-31 shardline bench fleet --slots 1000000 --job-length 12.7s --longest-job 20s --duration 32s --server-cpus 0-3
SHARDLINE_BIN=$PWD/bin/shardline PYTHONPATH=bugs/reported python3 bugs/reported/limits/3164_restart_of_busy_servers_idles_the_fleet.py
```

| The boot | 0.6, in the two runs that ended | 0.7 |
|---|---|---|
| The servers' time for a job, µs | 105; 119 | 50; 58; 55 |
| The longest wait of any slot, s | 27.6; 27.1 | 3.5; 9.1; 7.6 |
| The largest node, MiB | 2,347; 2,320 | 1,768; 1,794; 1,791 |

Those runs had no worker's error and no unplanned election. The run of 0.6 that was cut off had 449,000 busy slots at second 30, and was not audited.

The second command is the case of [3164](../bugs/3164-restart-of-busy-servers.md), unchanged and at full size, as 1c2b5a46 has it. It has since been removed, since it passes. It prints tenths of a second, so each run idled under 0.05 s. There was no time to run it on 0.6, whose earlier runs idled 1.5 to 29 s.
