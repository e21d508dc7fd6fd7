# The same work through four doors

## The problem

Only the Go library's campaign had been tuned. To find what else was slow, [bench/interfaces](../bench/interfaces) makes each
kind of call through Go, Python, HTTP and the command line, with one caller and tuples drawn anew from a seed. It checks each
answer, and what the space holds afterwards. A tenth of its text needs an escape or several bytes, which is harsher than most.

Commit 91c36c0, seed 20. Three nodes with their data in memory and the callers shared two CPUs of a busy EPYC machine, so a
figure can move by half between runs. HTTP's times leave out the caller's own JSON work, and the command's include starting it.

| Median ms for a call | Go | Python | HTTP | Command |
|---|--:|--:|--:|--:|
| out, tiny | 0.42 | 0.57 | 0.58 | 10 |
| out, 1 KiB | 0.33 | 0.55 | 0.64 | 10 |
| out, 1 MiB of text | 11 | 14 | 15 | 35 |
| out, 1 MiB of bytes | 5.89 | 4.89 | 7.55 | 32 |
| out, 50,000 small | 36 | 57 | 81 | 111 |
| out, 200 of 16 KiB | 28 | 24 | 57 | 126 |
| in, tiny | 0.55 | 0.68 | 0.73 | 12 |
| in, 1 KiB | 0.63 | 0.76 | 0.69 | 9.61 |
| in, 1 MiB of text | 3.02 | 3.81 | 11 | 32 |
| in, 1 MiB of bytes | 3.65 | 2.40 | 4.50 | 24 |
| in, 50,000 small | 35 | 34 | 33 | 68 |
| in, 200 of 16 KiB | 23 | 15 | 31 | 98 |
| open in, tiny | 0.41 | 0.70 | 0.65 | 11 |
| rd, tiny | 0.25 | 0.44 | 0.51 | 12 |
| rd, 1 MiB of text | 5.39 | 3.86 | 5.67 | 20 |
| inp, tiny | 0.64 | 0.66 | 0.65 | 10 |
| rdp of nothing, tiny | 0.39 | 0.67 | 0.97 | 11 |
| update, tiny | 0.28 | 0.53 | 0.54 | 8.99 |
| claim and finish, tiny | 0.67 | 1.00 | 1.05 | 21 |
| claim and finish, 1 MiB of text | 4.27 | 4.14 | 6.35 | 38 |
| count, 50,000 small | 0.61 | 0.94 | 1.98 | 10 |
| scan, 50,000 small | 40 | 25 | 29 | 43 |
| scan, 200 of 16 KiB | 8.09 | 11 | 16 | 57 |
| load, 50,000 small |  |  |  | 101 |
| load, 200 of 16 KiB |  |  |  | 84 |
| export, 50,000 small |  |  |  | 37 |
| export, 200 of 16 KiB |  |  |  | 35 |
| work, 300 jobs | 171 | 296 |  | 598 |

## The gaps, and what was done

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
- **Python** adds 0.1 to 0.3 ms to a call; see [its journal](python-client.md).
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
