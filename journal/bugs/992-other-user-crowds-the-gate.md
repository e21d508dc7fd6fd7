# 992. Another user stops a worker through its gate

- **Found by.** The tester of HTTP and access.
- **How it showed.** Thousands of silent connections used up the worker's descriptors.
- **Cause.** The gate accepted anybody without a bound.
- **Fix.** Other users get 32 connections until they show a key, each for 10 s and 2 MiB. They are not refused, since a program may change its user. While a stranger holds all 32, such a program's calls do not wait for earlier results.
- **Test.** `TestOtherUsersCannotCrowdTheGate`.
