# 1472. Calls repeat their draws after an unused seed and a long loop

- **Found by.** The developer who fixed [1379](1379-optional-seed.md), as the limit of that fix.
- **How it showed.** Three calls of one method gave one number. So did calls that seeded some other generator.
- **Cause.** A trace looked for the name `seed`, and excused a call that had not drawn after 20,000 steps.
- **Fix.** The trace is gone. Once a child gets a function that holds a generator, it wraps the methods that reset that kind of generator. A call is excused only if it resets that very generator before it draws. A native class refuses `setattr`, so the wrapper goes into its dictionary, and `PyType_Modified` follows.
- **Test.** `test_a_reset_counts_however_late_and_only_for_its_own_generator`, run on Python 3.10 to 3.14, with NumPy 1 and 2.
- **Cost.** In such a child, each seeding makes a few more calls. A `seed` that was bound before the wrapping was not seen, which is [1646](1646-stored-seed-is-refused.md).

These were not chosen.

| Idea | Doubt |
|---|---|
| Trace without a limit | A call that never draws would be slow from start to end. |
| Count an undecided call as a draw | That refuses calls that seed late. |
| Search the first state's sequence for the last state | The search needs a limit too, and a seed may lead to the same sequence. |
| Rebuild generators as subclasses | Their types would differ from the program's, also in results. |
