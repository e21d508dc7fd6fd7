# 456. A first row that is made of the names of columns is taken for a header

In a table without a header, `load` drops a first row such as `sugar,rt` unasked, as earlier releases do. `--no-header` loads it.

[The rule for first rows](../first-rows.md) ended the larger part of this bug: one word above numbers, as in `aspirin,max_time`, no longer makes a header (`tabular.TestARowOfWordsThatCouldNameColumnsIsNotDropped`).
What is left is a row of data that has all that proves a header:

| The row has | As data | Its twin, a header |
|---|---|---|
| Two listed names, one of them above numbers | `sugar,rt`, for sugar at room temperature | `sugar,rt`, for sugars and their retention times; `solvent,yield` |
| A usual name above text, and a remark above numbers | `protein,oops` | `protein,Emax` |
| Three different remarks for its numbers, or two and no other cell | `aspirin,oops,untested,lost` | `species,sepal,petal,stem` |
| A word that is nearly always a name | `ligand` above `receptor` | `ligand` above `aspirin` |

The same bytes can be either, so no rule that reads only the file is right about both. Refusing them would refuse most ordinary headers.
A header is far the likelier, since the row needs a table with no header, and just those words in its first row.
