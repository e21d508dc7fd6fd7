# 1364. Calls draw equal numbers if their code has any `seed` or `advance`

- **Found by.** The tester of the clients.
- **How it showed.** 20 calls gave one number.
- **Cause.** The fix of 1256 went by the names in all copied code, `__init__` included.
- **Fix.** Only a function that the call really enters excuses it, which a profile hook sees. `advance` counts only beside `bit_generator`.
- **Later.** [1379](1379-optional-seed.md) replaced that hook.
- **Test.** `test_only_a_call_that_resets_its_generator_may_share_it`.
