# 522. Three kinds of file still loaded the rows of an old release twice

The fix of [388](388-spellings-of-02.md) refused only files with floats, bools or columns that were known to be reordered, and none that was shorter.
Real folders of 0.1 and 0.2 with 100 rows showed what that left.

| The file | Jobs | Now |
|---|--:|---|
| Has `1234567` for `1,234,567` | 200 | Any column that is not text may have been respelled. |
| Has the old name, `0.5` for `0.50`, and one row less | 199 | A file of the old name is refused at any length, as an edited file is after a later release's load. |
| Has its columns in another order, after a load of 0.1 | 200, half with swapped fields | A plan of 0.1 proves no order. Once the original has been loaded again, its names line other files up. |

A shorter file under another name still loads, as picked rows do after any release's load.

**Test.** `loader.TestNoSpellingLoadsTheRowsOfAnOldReleaseTwice`.

**Cost.** A library with an int column, such as `id,smiles`, now also needs its old parts loaded once more before a new part.
