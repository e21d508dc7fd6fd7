# 456. A first row that is made of the names of columns is taken for a header

This is what [433](../bugs/433-one-likely-word-made-a-header.md) left. In a table without a header, `load` drops a first row such as `aspirin,max_time` or `sugar,rt` unasked, as 0.2 does.

Each has a twin that is an ordinary header above the very same rows. `sugar,rt` heads sugars and their retention times, and is also a row for sugar at room temperature. `herb,max_time` differs from `aspirin,max_time` only by
what its first word means. So a rule that asks about every such row also asks about these headers. A header is far the likelier, since the row needs a table with no header, a remark in place of a number, and that remark in the first row.

The rules were tried on 14 such rows and 15 headers of two columns, all written by the fixer to be hard, above names and numbers.

| Rule | Rows dropped | Headers asked about |
|---|--:|--:|
| After 433 | 13 | 0 |
| Above numbers, every word of a usual name must be usual | 4 | 9, such as `fruit,unit_price` and `zincid,best_score` |
| **As built:** above numbers or molecules, a name that opens with a word of failure is only likely | 8 | 1, which is `herb,error_count` |

The second rule would bring back [411](../bugs/411-plain-tables-refused.md), and still drops `aspirin,time`. The third ends the most natural remarks, such as `invalid_smiles` and `missing_file`.
Its test is `tabular.TestARemarkThatOpensWithAFailureIsNoUsualName`.

`--no-header` loads the row.
