# 396. Children whose jobs read a generator's state draw the same numbers

Each job saves the state of the program's generator, restores it, and draws. Four processes give 3 different numbers among 12, as in 0.2. If jobs only read the state and then draw, each child's first such job has the same numbers, and later ones differ.
A tester of the fixes of Python's children found it.

## Why no rule for forked children could end it

A job that has read a state may go on to set a counter in it, or draw and put it back. Both give a plain loop's numbers in 0.2, and a new seed spoils them. At the draw, they look like the jobs above.

| Attempt | Outcome |
|---|---|
| Seed anew at a draw from the program's state, even after a read | Built, and undone. Jobs that put the state back had a plain loop's numbers in 21 of 24 runs. |
| At the job's end, seed anew and run it again if it has read, set and changed the state | Built, and undone. A job that sets a Philox counter does all three, and only 6 or 7 of 24 were right ([424](424-counter-gets-other-numbers.md)). It also ran jobs twice that had succeeded. |
| The same, without the second run | Not built. The new seed would replace that Philox's key for all later jobs. |

So of the two bugs, the one that 0.2 had is kept. [361](361-unseen-draws.md) stays for the same reason.

## Fix

Children are [never forked](../python/python-new-interpreters.md), and a generator of the program's is not copied. A job that touches it in any way is refused, with the two remedies named. The test is `test_what_cannot_be_copied_is_refused_at_no_cost`.
