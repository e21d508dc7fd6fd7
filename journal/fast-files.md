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

## Libraries

A small program takes 12 MB with arrow-go's `ipc`, 35 MB with its Parquet reader too, and 54 MB with `pqarrow`, which brings gRPC. That reader checks no page's checksum. So Parquet stays with parquet-go, and arrow-go does only streams.
`parquet_arrow.go` stays, since it must pass over the 128-bit ints of Polars.

Fuzzing found in three seconds that arrow-go allocates by the counts in a damaged schema, and so runs out of memory. Hence `load` reads Arrow only when Python asks for it, for a stream that a library has just made, and refuses such a file.

## What is left

- Check the counts in each Arrow message, fuzz that, and then let `load` take Arrow files.
- Keep a file's layout for its second pass.
- Named loads and the Python library's own calls still send rows, and Python's plain rows still go as JSON.
- A drain converts its spool only after its last take.
