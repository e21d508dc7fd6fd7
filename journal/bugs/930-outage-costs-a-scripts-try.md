# 930. An outage costs a try to a script that runs commands

- **Found by.** The tester of groups, caps and values.
- **How it showed.** `value path` gave up after 30 s, and its job was charged.
- **Cause.** Commands kept their default time-outs under `work`.
- **Fix.** `timeoutOr` lifts them in a program that has a worker's gate.
- **Test.** `TestAJobsCommandsHaveNoDefaultTimeout`.
