# 1377. Any import makes `map` copy its function again

- **Found by.** The tester of the fixes to clients.
- **How it showed.** Calls saw a variable as it was in the middle of the map.
- **Cause.** The fix of 1361 heeded libraries too.
- **Fix.** Only a change to the list of the program's modules does.
- **Test.** `test_map_sends_a_module_that_its_generator_has_imported`.
