# 1471. Four cases that the fixes of 1376 to 1379 missed or broke

- **Found by.** The tester of those fixes.
- **How it showed.** A helper that only read the environment cost a cached loader its variable. `map` missed the settings of a library that its generator imported. A warning hook in a `partial` was dropped. Reading `self.seed` excused equal draws.
- **Cause.** Each fix went by too broad a sign.
- **Fix.** Reads of the environment do not count in imported modules, a new library renews the settings, only a bound method is left out as a hook, and only a call of `seed` excuses.
- **Test.** The tests of those four bugs, each with one more case.
