# The same work through four doors

## The problem

Only the Go library's campaign had been tuned. To find what else was slow, [bench/interfaces](../../bench/interfaces) makes each
kind of call through Go, Python, HTTP and the command line, with one caller and tuples drawn anew from a seed. It checks each
answer, and what the space holds afterwards. A tenth of its text needs an escape or several bytes, which is harsher than most.

Commit 60c98b2, with the release b6b8831 in brackets; seed 8123. Each had three nodes with their data in memory. Both ran at once, with their callers, on the same six CPUs of a busy EPYC
machine, so a figure can move by half between runs. HTTP's times leave out the caller's own JSON work, and the command's include starting it. `work` holds one job at a time, and
in Python it is `jobs()`. The shapes of 10, 4,000 and 8,000 tuples, and of 3, 100 and 2,000 jobs, were new, and nothing had been tuned to them.

| Median ms for a call | Go | Python | HTTP | Command |
|---|--:|--:|--:|--:|
| out, tiny | 0.46 (0.43) | 0.75 (0.57) | 0.75 (0.64) | 9.91 (8.94) |
| out, 1 KiB | 0.59 (0.47) | 0.91 (0.73) | 0.95 (0.73) | 11 (11) |
| out, 1 MiB of text | 12 (12) | 13 (12) | 18 (18) | 40 (36) |
| out, 1 MiB of bytes | 7.55 (5.07) | 8.89 (5.27) | 12 (10) | 35 (38) |
| out, 10 small | 0.55 (0.56) | 1.11 (0.85) | 1.08 (0.78) | 14 (13) |
| out, 50,000 small | 33 (36) | 72 (73) | 71 (78) | 93 (107) |
| out, 200 of 16 KiB | 29 (31) | 28 (31) | 58 (59) | 82 (87) |
| out, 4,000 of 512 bytes | 11 (14) | 13 (15) | 31 (23) | 63 (61) |
| out, 8,000 in Chinese | 29 (21) | 34 (23) | 41 (35) | 63 (57) |
| in, tiny | 0.88 (0.70) | 1.12 (0.83) | 1.08 (0.75) | 13 (9.05) |
| in, 1 KiB | 0.78 (0.82) | 0.98 (1.00) | 0.88 (0.92) | 14 (12) |
| in, 1 MiB of text | 5.35 (4.21) | 5.53 (5.09) | 9.01 (7.70) | 32 (26) |
| in, 1 MiB of bytes | 3.12 (3.38) | 3.16 (2.80) | 4.32 (3.64) | 35 (21) |
| in, 10 small | 0.67 (0.75) | 1.05 (0.80) | 1.02 (0.73) | 15 (9.60) |
| in, 50,000 small | 28 (25) | 45 (29) | 40 (37) | 106 (85) |
| in, 200 of 16 KiB | 20 (15) | 23 (20) | 35 (33) | 106 (96) |
| in, 4,000 of 512 bytes | 7.75 (9.50) | 10 (13) | 21 (19) | 90 (71) |
| in, 8,000 in Chinese | 16 (15) | 26 (19) | 22 (47) | 110 (113) |
| open in, tiny | 0.40 (0.41) | 0.70 (0.70) | 0.87 (0.84) | 16 (14) |
| rd, tiny | 0.29 (0.29) | 0.65 (0.54) | 0.67 (0.60) | 15 (14) |
| rd, 1 MiB of text | 2.89 (4.32) | 6.77 (5.41) | 11 (9.11) | 34 (35) |
| inp, tiny | 0.57 (0.56) | 0.79 (0.75) | 0.76 (0.64) | 17 (15) |
| rdp of nothing, tiny | 0.40 (0.44) | 0.73 (0.71) | 0.78 (0.79) | 15 (14) |
| update, tiny | 0.51 (0.41) | 0.91 (0.79) | 0.98 (0.62) | 12 (15) |
| claim and finish, tiny | 1.64 (1.62) | 1.80 (2.37) | 1.80 (2.01) | 24 (31) |
| claim and finish, 1 MiB of text | 5.49 (5.83) | 7.51 (7.23) | 11 (13) | 50 (58) |
| count, 50,000 small | 0.54 (0.57) | 1.09 (1.11) | 1.25 (2.74) | 11 (15) |
| scan, 10 small | 0.79 (0.58) | 1.11 (1.22) | 2.10 (1.64) | 13 (13) |
| scan, 50,000 small | 26 (25) | 35 (36) | 24 (23) | 43 (47) |
| scan, 200 of 16 KiB | 7.95 (8.11) | 16 (14) | 18 (19) | 49 (53) |
| scan, 8,000 in Chinese | 7.16 (12) | 13 (16) | 18 (35) | 41 (58) |
| load, 10 small |  |  |  | 20 (23) |
| load, 50,000 small |  |  |  | 113 (107) |
| load, 200 of 16 KiB |  |  |  | 93 (111) |
| load, 8,000 in Chinese |  |  |  | 55 (54) |
| export, 10 small |  |  |  | 12 (11) |
| export, 50,000 small |  |  |  | 40 (43) |
| export, 200 of 16 KiB |  |  |  | 38 (44) |
| export, 8,000 in Chinese |  |  |  | 34 (54) |
| work, 3 jobs | 3.45 (3.52) | 97 (97) |  | 57 (108) |
| work, 300 jobs | 220 (247) | 348 (347) |  | 956 (605) |
| work, 100 jobs of 32 KiB | 100 (89) | 208 (201) |  | 469 (411) |
| work ahead, 3 jobs | 3.75 | 97 |  | 58 |
| work ahead, 2,000 jobs | 44 | 287 |  | 2356 |
| work ahead, 100 jobs of 32 KiB | 28 | 219 |  | 584 |

No call differs from the release's by more than this machine's noise, except for the two gaps below. An `out` of 1 MiB of bytes looked slower in two runs, but in three alternate
runs of that row alone, Go took 9.9, 9.5 and 9.2 ms against the release's 12, 12 and 8.4.

## The gaps that the new shapes showed

They were found on seed 9. The figures are three alternate runs on seeds 71 to 73, in ms, at a load average of about 60.

| Call | Release | Now | Cause |
|---|---|---|---|
| Python `work`, 3 jobs | 96, 98, 98 | 44, 41, 36 | A loop asked whether it was done only after 50 to 100 ms without a job. A loop in its first quarter of a second now asks with each claim. The table above is from before this change. |
| Command `work`, 3 jobs | 100, 108, 100 | 90, 84, 74 | A `wait` that found work looked again after 100 ms. Its pauses now double from 4 ms. In the table above, on a calmer machine, it took 57. |
| HTTP `scan`, 8,000 in Chinese | 35, 33, 36 | 22, 18, 18 | Each letter was looked up in Unicode's tables to see whether it needs an escape. The answers are now remembered. |
| Command `scan`, the same | 69, 82, 75 | 58, 68, 51 | The same |

Go's row of 3 jobs is shorter because its caller stops the loop itself. What is left in the other two includes the look for jobs of the wrong number type, and the command's guard process.

## Earlier gaps

Three alternating runs on seeds 11 to 13, in ms. The fixes were chosen on seed 1. "Before" is the same commit without them.

| Call | Before | After | Cause |
|---|---|---|---|
| HTTP `out`, 1 MiB of bytes | 18, 18, 22 | 6.9, 7.6, 6.7 | `encoding/json` read a batch four times before its tuples were parsed. `jsontext` reads it twice, faster and without a copy. |
| HTTP `out`, 1 MiB of text | 27, 25, 31 | 16, 19, 17 | The same |
| HTTP `out`, 50,000 small | 103, 106, 103 | 75, 65, 69 | The same |
| HTTP `scan`, 50,000 small | 42, 49, 43 | 20, 25, 25 | `json.Marshal` checked and copied the printed tuples again. Replies are now printed once. |
| HTTP `scan`, 200 of 16 KiB | 43, 32, 37 | 16, 18, 17 | The same |
| Command `in`, 50,000 small | 120, 115, 122 | 59, 64, 77 | It decoded each tuple, and encoded it again to print it. |
| Command `out`, 50,000 small | 111, 121, 113 | 119, 91, 86 | The same, the other way. One run of three showed no gain. |
| Command `out`, 1 MiB of bytes | 34, 37, 43 | 30, 30, 27 | A fifth of its CPU was the test for the end of a hex value, which is now a table. |
| `work`, 300 jobs | 698, 1,015, 897 | 607, 705, 618 | It claimed in a request of its own. `FinishAndClaim` waits for a job, which a worker that counts idle time cannot do, so it uses the new `FinishAndTryClaim`. |

## What is left

- **A command takes about 9 ms to start,** and so does `--version`. It is 1,000 page faults and about 240 package initialisers,
  nearly all the server's, of which the largest is Prometheus's. A second binary for clients should avoid most of that, and was not
  built: one program is easier to install, and a loop that cares has `work`, `out -` and `--max`.
- **Large text through the command line** is 3 to 10 times Go's time, with that start, a pipe and escapes. `load` and `export` are the tools for bulk.
- **Python** adds 0.1 to 0.3 ms to a call; see [its journal](../python/python-client.md).
- **HTTP has no finish that also claims.**

## Bugs found

- **Two HTTP IDs could be one.** Bodies were checked for invalid UTF-8, but the escapes `\ud800` and `\ud801` both decode to
  U+FFFD, so a second request could get the first one's answer. It was found while reading how the new decoder treats them. Such an `id` is now refused.
- **A campaign whose jobs were all parked** was said to have the wrong types if other tuples had its name. Parked jobs now count as a fit.

## Files as people save them

`load --dry-run` read 166 rewritings of four small files (CSV, TSV, JSON Lines and SMILES), with other delimiters, encodings, titles and
spellings. No value came out as another value. Without a warning, a column in which every number was written `(7.5)` or `7.5-` became strings,
as did JSON numbers in quotes; a date saved as a serial number became an int; and reordered columns or keys gave reordered fields.
Those are the documented rules, and the printed pattern shows the types, so nothing was changed.
