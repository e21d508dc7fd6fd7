# 1580. A cached loader's setting is lost if the call's own code names the same setter

This is the limit of the fix of [1252](1252-cached-loaders-settings.md). Three calls computed with 5, 28 and 28 digits, where plain calls give 5 each time. A child sees only that a setting has changed during a call, and not whose code changed it.

Ending the child after such a call was tried, and passes the case. But a function that makes a setting in each call, as the manual advises, then loses the cache that the manual promises: 20 calls loaded their model 20 times and not once, and took 5.8 s and not 0.16 s with an empty model.

A fix must see who makes each setting, as that of [1562](1562-reading-the-environment-costs-a-variable.md) does for the environment. That takes a hook on every setter, and some settings are plain assignments, such as `prec` and `rcParams`.

## The fix

It ended with [the copier](../python/import-and-compare.md). Nothing is undone between the calls of one program. The test is `test_a_cached_loader_s_setting_lasts_although_the_call_names_its_setter`.
