# 396. Children whose jobs restored a generator's state drew the same numbers

- **Found by.** A tester of the fixes of Python's children.
- **How it showed.** Four processes gave 3 different numbers among 12.
- **Cause.** Setting a state passed for a new seed, even if the job had just read that state.
- **Fix.** That of [395](395-jump-spoils-a-seed.md). If such a job leaves the state changed and another process was first, the generator is seeded anew and the job runs again.
- **Test.** `test_jobs_that_restore_a_state_draw_different_numbers`.
- **Cost.** In each child but one, the first such job runs twice.
