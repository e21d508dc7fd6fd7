# Reading a cell that may or may not be the job's field

Tab-separated results have no types. For the job `("job", 3, "6")`, the line `result 3 6` may hold the name or a score. For a job with a blank note, an empty cell may be the note or a missing score.

| Option | Outcome |
|---|---|
| Always the job's field, as in 0.2 | It stores a score as text, and a missing score as a result. Among IDs from 1 to N and whole scores, about one collision is expected however large N is. |
| Always a number | Names such as `2244` become ints beside names such as `1a`. |
| Always fail, unless `--results` declares a reading | Chosen. A script that echoes names that are digits needs the flag. |
| Follow the stored results | It costs requests, and says nothing when a campaign starts. |
| Follow the program's other lines | Release 0.3 did. It took bugs 246, 254, 256, 276, 277, 291 and 353 to tune, and 290 stayed open. |

So a line's meaning depends only on the line, its job and the flags. The error prints the `--results` flags for all of the job's lines, since the first such flag refuses every other shape.
A cell with one reading, such as `007`, `50-78-2` or a rule's field, needs no flag. This deleted the memory of columns, the free hand-back of a first job, and the exit for a misread line.

## Why no number of earlier jobs settles it

Take k jobs `("job", n, "")`, and two scripts. One prints the number, the blank field and a score. The other prints the number, a score and a time, and has no score for the first k jobs.
Both print `result n (nothing) 0.5` for each of them. The first script's lines are sound: an SD file without titles is such a campaign (256 and 353).
The second script's must fail. So a worker that stores the first after k runs is wrong about the second, for every k.

| Option | Why not |
|---|---|
| Fail every such line until the field has been seen filled | A field that is always blank never is, so those campaigns would do no job. That was 256. |
| Keep the results back, and run more jobs first | A program starts only when its slot's last finish is stored. Besides, it only raises k, unless a whole campaign's results wait in memory. |
| Hand back eight jobs in place of one | It only raises k, and each worker of an echoing script would run eight jobs twice. |
| Hand back every job until the first comes round again | Every job of such a campaign would run twice. |
| Ask the cluster for a result with a number in that place | It says nothing when a campaign starts, and another script's old results would fail a sound one. |
| Take the stored lines back once a score appears | They may have been drained by then. |

## What release 0.3 did

A worker notes, for each name, length and column, whether it has held a number, a word of the program's own, or one of the job's strings. It learns from all of a job's lines before it reads any.
A script that prints one property a line fills one column in several ways, so the same facts are kept for each role of a column: the program's own words in the line, but for names of files, and the line's place among the job's lines with those words.

| The place has held | A cell that is spelled like the job's string |
|---|---|
| No number, and that field as text that can only be a string, or as different digits in two jobs | Is the field. |
| Numbers in this role, and never that field | Is a number if it has up to three characters. |
| No number | Is the field if it has four characters or more, or if it is empty for the second job in a line with all of the job's values. The line must have a value of its own. |
| Anything else | Fails the try. |

### What failed before that

Three rounds of fixes let a worker's first line speak for itself: as the first value, as the only one from the job, as digits that the job has twice, or as part of the whole job in order. Each was also the line of some script with a score in that place.
They existed to spare a first job its try. In their place, the loop handed that job back at no cost, at most eight times in a worker's life.

Accepting the line when the same job comes back would keep campaigns of one job working, but it is the same guess one run later. Running the script on a made-up job would tell for sure, but scripts have side effects.

The third row stayed, because without it a field that is always blank, or a trial with one compound such as `2244`, could never work without a flag. It was no proof. So the worker remembered the first job that it read that way, and if the place later held a number, it named that job and exited with 4.

## The test of echoed fields

In 0.2, `TestEchoedFieldsComeBackTheSame` required a new worker to read `result CCO 17 1` for the job `("job", "CCO", "17")` as an echo, and likewise an empty cell. Those are the lines of bugs 51 and 290, so that expectation was the bug.
The test requires the same result for every line. For just those two spellings between tabs, it requires first a refusal, and then the result under the flag that the refusal gives.
