# One rule for the rows of all loads

[Remembering every row](overlapping-loads.md) was exact, but six bugs stood around it (3101 to 3103, and 3116 to 3118). Each was an exception: for `--again`, for a copy, for a kind of pipe, or for a row's text.

**The rule.** Every load follows the shape of its name. Its new rows, by their values, must not be among those of its namesakes, unless they repeat the file's own earlier rows. `--again` lifts only the second sentence.

The losing options were argued, and not built.

| Question | Option | Outcome |
|---|---|---|
| What does `--again` do with a file that does not fit? | Let it replace the shape if it goes to another bag | Floats after ints would still land where no worker looks. |
| | **Refuse, as without the flag** | Chosen. A name whose first load had the wrong columns now needs `--columns`, `--types`, another name or an emptied space. |
| Which namesakes belong to another file of the command? | None | Refuses the rerun of `1/a.csv` and `2/a.csv` with a new `3/a.csv`, if all have a control row. |
| | Those that a file of the same name starts with | Misses a copy in `old/`. It remains the rule for plans of 0.6. |
| | The same, unless the plan came from this file's folder | Built first. It missed the copy once the folder had another path ([3424](../bugs/3424-edit-beside-a-copy-by-another-path.md)). |
| | **The same, if that file lies in the plan's folder** | Chosen. A plan records a hash of its folder. |
| Under which key are hashes stored? | The plan's ID, written again after a lost turn | Numbers enter the ID, so the work grows with the square of the loads. |
| | A hash of the content | Programs of 0.6 would find none for most numbered loads. |
| | **The ID of the first try, recorded in the plan** | Chosen. Programs of 0.6 miss only those of a numbered load that lost a turn, and fall back on the 16 samples. |
| How are they read? | A bag for each file name | Hides them from programs of 0.6. |
| | **A scan for each key, which the shard's index serves** | Chosen. Many plans that make up over half of the name's rows share one scan. |

A command compares all its new rows with all their namesakes once, holding the smaller side. Only if that finds rows does it ask which file and which plan have them. Comparing file by file would scan 2,500 plans 2,500 times for a second folder of Spark's. After a lost turn, it compares only the plans that have arrived since.

**Left as it is.** `-0.0` and `0.0` are different rows, since another hash would make the digests of earlier loads unrecognisable. A load that is killed between its hashes and its plan leaves those until the space is emptied, and its rerun uses them unless its numbers have changed.
