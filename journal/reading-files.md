# Reading files as people save them

## Problem

Files with a byte-order mark, semicolons, decimal commas, empty rows or a title must load as clean ones do, and a guess
must never silently drop or change a row.

## Choices

- **Cells are split here, not by `encoding/csv`.** That package does not say whether a cell was quoted, so it cannot trim
  ` CCO ` and keep `" CCO "`. It takes no lone CR as a line's end, and buffers all that follows an unclosed quote. It was
  not measured. Decoding, gzip and Parquet are library calls.
- **A row is skipped only if it cannot be data.** A header is text over numbers, or holds a usual column name. When
  nothing decides (`pear` over `plum`), the load is refused and names the two flags.
- **Each column is read under both decimal marks,** and the mark is picked at the end, from the columns that fit only one.
- **A stray word makes a column `string`,** with a note that gives the line. That loses nothing, where refusing would
  stop every file with ids such as `12`, `A7`.

## Speed

Both passes over 100,000 rows, on one core (`BenchmarkSurveyAndEncode`):

| Version | Time |
|---|---|
| First | 164 ms |
| No regular expression for thousands marks, and one reading where the delimiter is a comma | 76 ms |
| Floats typed without parsing them (on rows with 17-digit floats, which are longer) | 65 ms |

The wrong guess was that the regular expression would run only on unusual cells. `206.285` is also a number with a
thousands point, so every float with three decimals took that path.

## Checked

Four samples were rewritten in 165 ways that people and spreadsheets save files. Those that should load the same did,
except for full-width digits and accountants' negatives such as `(56.1)`, which make the column `string`. Reordered or
added columns change the tuple, as they must; `--columns` picks by name. A fuzz test holds that a file which passes the
first pass also passes the second.

## Bugs

- Every `.smi` and JSON Lines file smaller than the sampled head failed with `EOF`. The error from peeking at the head was
  still set, and only the CSV branch overwrote it.
- A column whose first value was text and the rest numbers became `string` with no note. It now gets one.
