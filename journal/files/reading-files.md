# Reading files as people save them

## Problem

Files with a byte-order mark, semicolons, decimal commas, empty rows or a title must load as clean ones do, and a guess
must never silently drop or change a row.

## Choices

- **Cells are split here, not by `encoding/csv`.** That package does not say whether a cell was quoted, so it cannot trim
  ` CCO ` and keep `" CCO "`. It takes no lone CR as a line's end, and buffers all that follows an unclosed quote. It was
  not measured. Decoding, gzip and Parquet are library calls.
- **A row is skipped only if it cannot be data.** [First rows](first-rows.md) has the present rule for headers. When
  nothing decides (`pear` over `plum`), the load is refused and names the two flags.
- **Each column is read under both decimal marks,** and the mark is picked at the end, from the columns that fit only one.
- **A stray word makes a column `string`,** with a note that gives the line. That loses nothing, where refusing would
  stop every file with ids such as `12`, `A7`.

## Real libraries

Files from RDKit's distribution showed that the rules above guessed too much and refused too little: `egfr.sdf` became
39,271 jobs where it has 365 molecules, and `CC(=O)O,>10` was taken for a header.

| Question | Options | Chosen |
|---|---|---|
| Header or data | Let the signs vote, as before; always ask | Signs of both kinds make a question. A molecule over molecules, or an export's name over itself, settles it. Always asking would break every documented command. |
| Notes among the rows | A skipping rule for each form; a refusal | One test and one flag: the row has no number or molecule where the others do, and reads as a label. A broken molecule alone is no note, since it should be loaded and parked. |
| What is no table | Refuse whatever has one column; a list of signatures | The list, because it can name the cause, and lists of paths have one column. One line of prose in a `.csv` still loads. |
| Text that looks like a number in an export | An apostrophe on all of it; a row of types; read the quotes | Quotes, when a whole column has them and other cells do not. The others would change what pandas reads. |
| `nan` in exports | `nan`, `NaN`, `null` | `NaN` in CSV and `null` in JSON objects. pyarrow and Polars were both checked to read those as floats. |

All the tables in that distribution were then loaded by the old and the new program. That caught a wrong guess, that a
`.smi` file starts with its molecule: `cdk2.smi` has the name first. Cutting compressed files at every length showed that the
xz library takes a file that ends between blocks for a whole one, so the footer is checked here.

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
