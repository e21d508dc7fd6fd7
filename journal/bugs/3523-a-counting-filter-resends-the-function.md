# 3523. A counting filter has the function sent again

- **Found by.** A tester of the fix of 3408.
- **How it showed.** With one logged line for each `submit`, 50 calls of a function with a large table took 4.8 s in place of 0.9 s.
- **Cause.** Any new settings made the function's copy stale.
- **Fix.** They do so only if the copy has a part of one of their hooks. The 50 calls take 0.9 s.
- **Test.** `test_new_settings_copy_a_function_again_only_if_it_holds_a_hook`.
