# What the first fixes of 0.7 cost

Release 0.6 (8aa5356f) and 21775904 took turns on 32 cores that ran nothing else, three runs each. Every run checked its answers. The host took processor time from some runs, which the first row shows, and that moved the figures more than the code did.

| | 0.6 | 21775904 |
|---|---|---|
| Processor seconds lost to the host | 10; 1; 192 | 24; 159; 302 |
| Go's loop, thousand jobs a second (`campaign --form work --workers 200`) | 377; 657; 206 | 472; 513; **115** |
| Plain operations, thousands a second (`single --read --workers 2000`) | 216; 250; 100 | 204; 205; **58** |
| Tuples of 1 MiB, MiB a second | 464; 523; 332 | 486; 506; **222** |
| Uneven jobs, % of time lost | 1.04; 1.02; 1.20 | 1.06; 1.04; **4.85** |
| 10,000 saves a second, server cores | 1.78; 1.67; 1.88 | 1.80; 1.87; 2.05 |
| Futures a second | 5,534; 6,760; 6,678 | 5,555; 6,145; 4,443 |
| A future's round trip, ms | 4.5; 3.4; 4.7 | **5.4; 5.0; 5.8** |
| Python's `work` with four children, thousand jobs a second | 74; 79; 60 | 72; 63; 54 |
| Claim and finish of a tiny job in Go, ms | 3.9; 3.0; 4.0 | 4.2; 8.2; 4.1 |
| The same in Python | 4.9; 3.6; 4.8 | 4.8; 11; 4.8 |
| The same over HTTP | 5.0; 3.6; 5.2 | 4.8; 11; 4.5 |
| The same with 1 MiB over HTTP | 17; 11; 15 | 14; 14; 15 |
| The same, tiny, by the command | 56; 51; 59 | 55; 59; 59 |
| `load` of 50,000 rows, ms | 164; 141; 155 | 160; 130; 172 |
| `export` of 50,000 rows, ms | 77; 69; 89 | 81; 80; 92 |

Only the first pair had a like host. In it, plain operations were 6% slower, Python's `work` 3% slower, and Go's loop 25% faster. A future's round trip was slower in every pair, and the rule for sending functions is the likely cause. None of this is settled, so it needs a quiet host. [On one](../python/traps.md#on-a-quiet-machine), later, futures were as fast as in 0.6.

**Not timed:** the rate of scripts and of a lone Python slot, whose rows ran out of time on both sides, and the fixes after 21775904. Those include a copy of each job's tuple in Go's `Work`, the permits of rates, and the charge of a batch for its notes.

## Whole campaigns

`bench/whole-bill.sh PROGRAM campaigns 1` ran in the same way on 7ad45558, which has all those fixes. Every job counted once, and none was parked.

| | 0.6 | 7ad45558 |
|---|---|---|
| Processor seconds lost to the host | 1,012; 3; 3 | 27; 4; 7 |
| Simulations, % of the bill lost | 4.55; 3.79; 3.80 | 3.89; 3.86; 3.90 |
| Bundles | 2.65; 2.37; 2.31 | 2.37; 2.40; 2.36 |
| Steered screen | 3.48; 2.60; 2.64 | 2.79; 2.76; 2.59 |
| The simulations' end, in longest jobs | 1.26; 1.40; 1.51 | 1.39; 1.38; 1.40 |
| The bundles' end | 1.23; 1.34; 1.26 | 1.31; 1.71; 1.30 |
| The steered screen's end | 1.03; 1.12; 1.41 | 1.37; 1.23; 1.25 |

Beside the two quiet runs of 0.6, **the simulations lose a tenth of a point more,** all of it at the end. The servers spend about 2% more on each job that saves. The simulated workers are Go's, so their saves do not wait out a signal grace.

## After the fixes of hangs

Release 0.6 and 1e46d9a3 took turns on 32 cores, three runs each, with [the commands of the targets](targets-of-07.md#a-jobs-path) and runs of 5 or 6 s. The host took processor time from all but one run, so only large differences count. Every run exited with 0, and those of `work`, `single` and `bench/interfaces` showed their checks. My filter cut off the audits of `reads` and of the campaign, and the campaign's share of lost time.

| | 0.6 | 1e46d9a3 |
|---|---|---|
| Processor seconds lost to the host | 77; 6; 82 | 30; 95; 72 |
| `work`, thousand jobs a second | 527; 796; 687 | 624; 658; 697 |
| `reads`, thousand jobs a second | 160; 163; 133 | **156; 142; 130** |
| Its p99 of a take, ms | 47; 53; 73 | **61; 87; 125** |
| Plain operations, thousands a second | 170; 173; 141 | 198; 152; 162 |
| The end of a campaign of bundles with a killed leader, s | 9.4; 9.3; 8.3 | 10.0; 7.8; 9.4 |
| Claim and finish of a tiny job in Go, ms | 2.3; 2.6; 3.1 | 2.5; 2.6; 2.6 |
| The same in Python | 3.0; 3.4; 3.8 | 3.2; 3.3; 2.8 |
| The same over HTTP | 2.8; 3.8; 3.8 | 3.3; 3.3; 2.9 |
| The same by the command | 50; 54; 54 | 49; 55; 43 |
| The same with 1 MiB in Go | 6.2; 8.4; 6.5 | 5.9; 5.8; 5.4 |
| In Python | 7.3; 9.3; 9.8 | 8.0; 8.8; 8.3 |
| Over HTTP | 11; 15; 14 | 13; 11; 9.5 |
| By the command | 72; 87; 86 | 70; 87; 62 |
| `load` of 50,000 rows, ms | 132; 146; 146 | 126; 152; 110 |
| Working ahead on 100 jobs of 32 KiB in Go, ms | 25; 38; 36 | 29; 32; 27 |
| In Python | 286; 399; 332 | 303; 403; 249 |
| By the command | 2,166; 2,384; 2,381 | 2,178; 2,372; 1,972 |

**`reads` was slower in every pair,** by 3 to 13%, and its p99 by 30 to 70%. So it ran again, four times beside d5179633, which has none of these fixes. That showed no difference, but for a first round in which the host took a fifth to a half of the time. Every run passed its audit.

| `reads` | Thousand jobs a second | p99 of a take, ms |
|---|---|---|
| d5179633 | 58; 164; 156; 165 | 432; 63; 62; 55 |
| 1e46d9a3 | 85; 162; 157; 167 | 187; 56; 61; 56 |
| Without the charge of 3672 | 154; 162; 148; 161 | 74; 56; 78; 61 |
| Without the trickle of 3670 | 138; 161; 154; 163 | 87; 61; 63; 57 |
