# 456. A first row that is made of the names of columns is taken for a header

In a table without a header, `load` drops a first row such as `sugar,rt` unasked, as earlier releases do. To avoid it, give `--no-header` for every table that has no header.

[The rule for first rows](../files/first-rows.md) ended the larger part of this bug: one word above numbers, as in `aspirin,max_time`, no longer makes a header (`tabular.TestARowOfWordsThatCouldNameColumnsIsNotDropped`).
What is left is a row of data that has all that proves a header:

| The row has | As data | Its twin, a header |
|---|---|---|
| Two listed names, one of them above numbers | `sugar,rt`, for sugar at room temperature | `sugar,rt`, for sugars and their retention times; `solvent,yield` |
| A usual name above text, and a remark above numbers | `protein,oops` | `protein,Emax` |
| Three different remarks for its numbers, or two and no other cell | `aspirin,oops,untested,lost` | `species,sepal,petal,stem` |
| Three remarks above text that end in words such as `name` or `file` | `aspirin,old_file,long_name,duplicate_id` | `herb,image_file,latin_name,vendor_id` |
| A remark above numbers, and words that none of the other rows' categories has | `blank,water,time` | `litter,mother,weight` |
| A word that is nearly always a name | `ligand` above `receptor` | `ligand` above `aspirin` |

Two users can hold the same bytes, `sugar,rt` above `caffeine,60`, and mean two jobs and one job. A rule that sees only the file gives both the same answer, so it is wrong for one of them or refuses both.
Every header is also a possible row of text, so the only rule that is never wrong refuses every file that has a header and no flag. That would end `load jobs.csv --as job`.
A header is far the likelier, since the row needs a table with no header, and just those words in its first row.

## An attempt to refute this

A tester who had not written the argument looked for an input other than the file's bytes, or an answer other than the three.

| Idea | Why it is no fix |
|---|---|
| Refuse `sugar,rt`, and accept only headers with a word such as `id` or `name` | The case would pass, but `ligand` above `receptor` would still be dropped. Built as a trial, it refused 672 of 768 public tables, where the rule refuses 63. |
| Go by the other files of the command, or by the name's earlier loads | The first file has none. Parts from `split` have a header in only one. |
| Go by `--types` or `--columns` | The command in question gives neither. |
| Load the row, and let its job fail | A header then makes its number columns text, so no worker's pattern matches any row. |
| Park the row, or ask on a terminal | Every file with a header would end its campaign with exit code 5, and a script has no terminal. |

So the argument stands for the kind, though any one row could be moved to the refusals. The row does not vanish unseen, since `load` prints it as the columns' names.

## Its twin, a header of numbers

`herb,2019` and `excipient,24,48,72` became jobs. Such a row is now refused if its numbers are years or rise in even steps, and those of no row below it do (`tabular.TestAHeaderOfYearsOrStepsMakesNoJob`). A header such as `herb,5,10` is still taken for data.

## Given up

The last idea was to ask for a flag whenever only likely words prove a header, as in `sugar,rt`. It was built as a trial, and measured on the first 220 rows of pydataset's tables of up to 30 columns, without their row names.

| Files with a header | Number | Refused now | Newly refused |
|---|--:|--:|--:|
| Whole tables | 746 | 63 | 9, such as `weight,group` |
| Pairs of neighbouring columns | 2,690 | 533 | 32, such as `country,year` |
| The headers above a name and a number in `TestOrdinaryHeadersNeedNoFlag` | 29 | 0 | 15, such as `solvent,yield` and `inhibitor,vina_score` |

So it would refuse half of those headers in a lab's style, all of which load today. It would spare only the first of the six kinds of row above, and was not kept.

The bug is given up on the proof that the same bytes have two meanings. Only a required flag can end it.

The flag stays optional. `load` now says that it took row 1 as the header, and which flag undoes that (`TestALoadSaysThatItTookARowAsTheHeader`).
