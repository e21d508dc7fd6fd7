# Reading a cell that may or may not be the job's field

Tab-separated results have no types. For the job `("job", 3, "6")`, the line `result 3 6` may hold the name or a score. For a job with a blank note, an empty cell may be the note or a missing score.

| Option | Why not |
|---|---|
| Always the job's field, as in 0.2 | It stores a score as text, and a missing score as a result. Among IDs from 1 to N and whole scores, about one collision is expected however large N is. |
| Always a number | Names such as `2244` become ints beside names such as `1a`. |
| Always fail | Every library whose names are digits would need `--results`. |
| Follow the stored results | It costs requests, and says nothing when a campaign starts. |
| Follow the program's other lines | Chosen. |

A worker notes, for each name, length and column, whether it has surely held a number of the program's own, or one of the job's strings. A column with one kind of evidence is read that way. One with both fails the try.
Two different jobs whose same field appears in a column count as evidence, so a library of digits settles itself at the second job.

A script that prints one property a line fills one column in both ways. So the same facts are kept for each role of a column: the word in the cell before, and the line's place among a job's lines with that word. Digits become a number only by their role's evidence. Keeping roles alone would not do, since the word before may differ in every job.

With no evidence, an empty cell fails unless the line repeats all of the job's values in order and has a number of its own. Digits fail too, but for lines that also have a value of the program's own, in which they are

- the first value and the only one from the job, and no other text of the line contains them, since the result would otherwise not name its job;
- four characters or more;
- or printed as often as the job has them, as a number and as a string.

Failing those would cost each worker of an ordinary campaign its first job's run, and would park a campaign of one job. What remains is a worker whose very first line has such a collision by chance. `--results` rules that out.
