# 250. After `wait`, `--keep-min` showed a worse result if the better had an int in another field

- **Found by** the tester of the fixes of workers.
- **How it showed.** In 13 of 15 campaigns of two jobs that ended together.
- **Cause.** Bug 34's notices covered only the rule's field. A worker also merged before it waited for them, and then took its own merged tuple as a sign that it need not wait.
- **Fix.** Every field with a number has notices. A worker waits and merges once for each mix of types that it writes, and again whenever its bag is empty, which is how it learns that another has widened a field. While it waits it heeds other floats, so two workers that widen different fields do not wait for each other.
- **Test.** "first float in another field" in `cli.TestNoSilentWrongAnswers`.
- **Cost.** For each int field of a rule's tuple, a worker makes one count for each job and at most three writes a second. That now includes the usual best tuple with an id. Its first job also posts a notice for each float field. The command `finish` sends its results as given, so that a retry repeats them, and merges before it exits.
