# 361. Children whose jobs jump a generator in place draw the same numbers

Jobs that run `bits.state = bits.jumped().state` and then draw get the same numbers in every child, as in 0.2. The tester of the Python client's fixes found it. Bug 394 was the same on NumPy 2.5, and is open again with it.

| Attempt | Outcome |
|---|---|
| Take a draw after a jump for one from the shared stream | Built, and undone. It spoiled jobs that jump by their own number and restore the state ([395](395-jump-spoils-a-seed.md)). Until the job ends, the two look the same. |
| Judge the job at its end, and run it again | Built, and undone: see [396](396-restored-state-repeats.md). |

## Fix

Children are [never forked](../python/python-new-interpreters.md), and a generator of the program's is not copied. A job that touches it in any way is refused, with the two remedies named. The test is `test_what_cannot_be_copied_is_refused_at_no_cost`.
