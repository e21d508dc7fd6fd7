# Reading a cell that may or may not be the job's field

Tab-separated results have no types. For the job `("job", 3, "6")`, the line `result 3 6` may hold the name or a score. For a job with a blank note, an empty cell may be the note or a missing score.

| Option | Why not |
|---|---|
| Always the job's field, as in 0.2 | It stores a score as text, and a missing score as a result. Among IDs from 1 to N and whole scores, about one collision is expected however large N is. |
| Always a number | Names such as `2244` become ints beside names such as `1a`. |
| Always fail | Every library whose names are digits would need `--results`. |
| Follow the stored results | It costs requests, and says nothing when a campaign starts. |
| Follow the program's other lines | Chosen. |

A worker notes, for each name, length and column, whether it has held a number, a word of the program's own, or one of the job's strings. It learns from all of a job's lines before it reads any.
A script that prints one property a line fills one column in several ways, so the same facts are kept for each role of a column: the program's own words in the line, but for names of files, and the line's place among the job's lines with those words.

| The place has held | A cell that is spelled like the job's string |
|---|---|
| No number, and that field as text that can only be a string, or as different digits in two jobs | Is the field. |
| Numbers in this role, and never that field | Is a number if it has up to three characters. |
| No number | Is the field if it has four characters or more, or if it is empty for the second job in a line with all of the job's values. The line must have a value of its own. |
| Anything else | Fails the try. |

## What failed

Three rounds of fixes let a worker's first line speak for itself: as the first value, as the only one from the job, as digits that the job has twice, or as part of the whole job in order. Each was also the line of some script with a score in that place.
They existed to spare a first job its try. The loop now hands that job back at no cost (`health.TooSoon`), at most eight times in a worker's life, so they are gone.

Accepting the line when the same job comes back would keep campaigns of one job working, but it is the same guess one run later. Running the script on a made-up job would tell for sure, but scripts have side effects.

The third row stays, because without it a field that is always blank, or a trial with one compound such as `2244`, could never work without a flag. It is no proof. So the worker remembers the first job that it read that way, and if the place later holds a number, it names that job and exits with 4.

## The test of echoed fields

In 0.2, `TestEchoedFieldsComeBackTheSame` required a new worker to read `result CCO 17 1` for the job `("job", "CCO", "17")` as an echo, and likewise an empty cell. Those are the lines of bugs 51 and 290, so that expectation was the bug.
The test still requires the same result for every line. For just those two spellings between tabs, it requires first a hand-back that costs no try, and the result after one other job.
