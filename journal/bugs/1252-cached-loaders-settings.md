# 1252. A cached model loses the settings that its loader made

- **Found by.** The tester of the clients.
- **How it showed.** From its second call on, a future computed with 28 digits and not 50.
- **Cause.** A cache in an installed module outlasts a call, but each call got fresh settings.
- **Fix.** A setting or an environment variable that changed during a call, and whose setter the call's own code does not name, was made by installed code. It comes back for calls that use the same installed packages, unless the program has changed it since. A call that uses only some of them gets a new child.
- **Limit.** A call whose own code names the same setter is taken to make that setting itself, which is [1580](1580-own-setter-hides-a-loaders-setting.md).
- **Test.** `test_the_settings_of_a_cached_loader_last_for_the_calls_that_use_it`.

These were not chosen.

| Idea | Doubt |
|---|---|
| End a child whose call has changed a setting | A function that sets one in each call, as the manual advises, would load its model each time. |
| Keep a call's changes for later calls of the same copy of its function | A setting that depends on an argument would leak, and another function with the same cache would still miss it. |
| Run a call again in a new child if it did not repeat an earlier call's change | That is always right, but every such call would run twice. |
| Keep a change only if a library's own code made it while it filled a cache | No cheap way to see that is known. |
