# 247. A killed worker left a `shardline-merge` tuple for good

**Found by** the tester of the fixes of workers.

**How it showed.** An open `wait` never ended, and an open take got the tuple.

**Cause.** A notice whose claim ran out was waiting again, and nobody removed it.

**Fix.** A notice has one try, so it is parked, where no take or `wait` meets it. Each worker that ends removes the unheld notices of its rules.
That also covers a worker which dies between writing a notice and claiming it, whose tuple is waiting until then.

**Test.** "lost notice" in `cli.TestNoSilentWrongAnswers`.

**Cost.** Two counts for each rule when a worker ends.
