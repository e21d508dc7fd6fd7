# 1376. A call's own settings last as if a package had made them

- **Found by.** The tester of the fixes to clients.
- **How it showed.** `load_dotenv` of two files gave the first one twice. A module that the call imported leaked its precision.
- **Cause.** The fix of 1252 did not know that setter, or see that module's code.
- **Fix.** It knows both.
- **Test.** `test_the_settings_of_a_cached_loader_last_for_the_calls_that_use_it`.
