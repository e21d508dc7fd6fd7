# Files on all cores

## Problem

`load` read each file three times on one core, at 0.5 million rows a second. Parquet was written value by value on one core, and frames went through a temporary Parquet file.

## Reading

| Option | Verdict |
|---|---|
| Survey each piece alone, and merge the tallies | Not built. Types, notes and errors depend on the order of rows, so every rule would need a second form. |
| **Forks of the reader, whose rows stand only if they learned nothing** | Chosen. The rules stay single. Every test file is also read in tiny pieces, and must give the same rows, notes and errors. |
| One pass that keeps the rows | Not built. Memory or disk would grow with the file. |
| **Compare during the survey, with the types of the first 1,000 rows** | Chosen. A wrong guess, or a file that was touched, costs the old third pass. |
| Named batches as column blocks | Not built. A plan fixes its batches' bytes, and a load of 0.3 must be resumed. The gateway makes the blocks. |

On four cores that three nodes shared, on an overloaded machine, one run each, in million rows a second:

| | Before | Forks and two passes | With short cuts for numbers, and Arrow |
|---|--:|--:|--:|
| CSV | 0.44 | 1.13, 0.95 | 1.12 |
| JSON Lines | 0.34 | 1.18, 0.87 | 1.14 |
| SMILES | 0.55 | 1.56, 1.16 | 1.64 |
| Parquet of jobs; of results | 0.51; 0.53 | 1.52; 2.89, 2.55 | 1.31; 2.21 |
| A pandas frame of results | 0.51 | | 2.28 |

The last column has smaller files, and its gain is lost in the noise. Before the short cuts, converting cells was 29% of the loader's profile for CSV, splitting them 20%, and hashing 5%.
Encoding row groups side by side, with takes as columns, took a drain from 2.3 to 4.8, and an export from 3.7 to 4.8. Scans that keep columns took the export to 9.1 and `table` from 5.9 to 12.9, but the machine was quieter then.
3,000 files of 100 rows took 8 s, against 27. Two thirds of that is finding each file's layout, twice.

## The targets were all missed

[The manual](../speed/earlier-figures.md#files) has the figures of a quiet machine. They were alternated with 769e7f42, which had a tenth of the rows. A limit of 70 s cut each run off before the drain to a folder, and one before the drain to a file.

| Million rows a second | 769e7f42 | Now | Target | Client's cores, of six | If it could use all six |
|---|--:|--:|--:|--:|--:|
| CSV; JSON Lines; SMILES | 0.42; 0.41; 0.55 | 2.2; 2.0; 2.6 | 5 | 2.1; 3.2; 2.3 | 6; 4; 7 |
| Parquet of jobs; of results | 0.49; 0.51 | 2.6; 5.0 | 8 | 2.2; 3.7 | 7; 8 |
| A frame of jobs; of results | 0.49; 0.43 | 1.9; 4.9 | 8 | 1.7; 3.2 | 7; 9 |
| Export; drain; `table` | 2.7; 1.8; 2.8 | 16; 9.5; 7.7 | 20 | 2.1; 1.8; 1.3 | 46; 32; 36 |

The client leaves most of its cores idle. The likely limit of a load is its second pass waiting for the servers, which were not profiled.
By the prices in [columns.md](../storage/columns.md), three logs and three sockets for 70 bytes cost about 0.3 µs, so six cores could store 20 million jobs a second. Loads are at a ninth of that.

## Libraries

A small program takes 12 MB with arrow-go's `ipc`, 35 MB with its Parquet reader too, and 54 MB with `pqarrow`, which brings gRPC. That reader checks no page's checksum. So Parquet stays with parquet-go, and arrow-go does only streams.
`parquet_arrow.go` stays, since it must pass over the 128-bit ints of Polars.

Fuzzing found in three seconds that arrow-go allocates by the counts in a damaged schema, and so runs out of memory. `arrow_messages.go` now checks each message's counts first. Fuzzing then found that the library also reads past a batch's list of view buffers, so that is checked too. `load` still reads Arrow only with `--format arrow`, which Python gives.

## What is left

- Profile the servers during a load, and try larger batches for new plans.
- Let `load` take Arrow files, with their compression.
- Keep a file's layout for its second pass.
- Named loads and the Python library's own calls still send rows, and Python's plain rows still go as JSON.
- A drain converts its spool only after its last take.
