# 980. A running drain keeps another program's bytes

- **Found by.** The tester of files.
- **How it showed.** A drained row was joined to half a foreign line, with exit code 0.
- **Cause.** `sync` took a larger size as its own.
- **Fix.** Each write checks the size before it and its own place after it, and sets aside whatever else is there. That needs no replay of takes.
- **Test.** `TestARunningDrainSetsAsideWhatOthersAdd`.
- **Cost.** Two more system calls for each write.
