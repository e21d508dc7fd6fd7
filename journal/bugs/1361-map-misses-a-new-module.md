# 1361. `map` misses a module that its generator imports

- **Found by.** The tester of the clients.
- **How it showed.** The module arrived with its defaults.
- **Cause.** The program's modules were listed once, before the first item.
- **Fix.** The function is copied again once that list is stale.
- **Test.** `test_map_sends_a_module_that_its_generator_has_imported`.
