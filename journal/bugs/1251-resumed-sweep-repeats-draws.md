# 1251. A resumed sweep repeats its random numbers

- **Found by.** The tester of the clients.
- **How it showed.** A seeded program was killed after 50 named calls. The other 50 drew the same numbers again.
- **Cause.** The fix of 1194 numbered calls from 0 in each process.
- **Fix.** A seed also depends on the executor's name, and on how many calls that had when it was opened or cleared. A tester showed that the first fix lacked the name and `clear`.
- **Test.** `test_a_resumed_sweep_draws_new_numbers`. The test of 1194 ran twice under one name, and now clears it in between. Its assertions are unchanged.
