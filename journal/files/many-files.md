# Loading many files

## Problem

A library comes as a folder of thousands of files, and `load` took only what a command line holds. It also checks every file before it writes a row, while paid workers wait.

## What a folder holds

| Option | Verdict |
|---|---|
| Every file | A README or a list of checksums can pass for a table of one column. |
| The files of the commonest format | It would load half of a library whose other half is in another format. |
| **Files whose names show a format, and a refusal if there are several** | Chosen. The rest are named in a note. |

A Delta or Hudi table is refused, since its folder keeps the files of rows that were deleted or rewritten. An Iceberg table has JSON beside its Parquet, and is refused for that.

## Several machines

Plans of one name already took turns, so concurrent loads needed no new protocol. But a load recorded its plans one at a time, and loads of many files kept overtaking each other halfway.
A request now records up to 256 plans under the turn of the first. They appear at one instant, so no loader, not even one of 0.3, can count up to a turn inside them.

A flag that gives each machine every n-th file was not built. A pattern does that, and such a flag would suggest that `wait` knows of the shares that have not begun.

## File by file

A plan's marker speaks only for files that have a plan. So a load with `--file-by-file` keeps its first marker, which stands for its whole input, until the last file is in, and leaves it behind if it stops.
That marker names a folder by its path and its first file. The path alone would let a machine clear the marker of another that has other files in its own `/scratch/library`.
A count of the files would not be found again once the bad file had been removed.

Each round of planning reads all the plans of the name, so it takes every file that has passed meanwhile. Planning each file alone would read 50 million plans for 10,000 files.

| It meets | How | Test |
|---|---|---|
| Other loaders, with or without the flag | Each file has one plan, and each row one number. | `severalLoadersOfOneFolder` |
| A kill, and `wait` | The marker stays until the same input has been loaded. | `workersStartBeforeTheLastFile` |
| `cancel` | Rows that were written are not written again. | The same |
| `--again` | All rounds share one run, whose marker goes last, so a second run completes that copy. | `badFileAfterOthers` |
| Wide bags, priorities, moves, an emptied space, a full disk, a backup, a restricted token | As any load, since the plans and requests are the same. | Those of `load` |
