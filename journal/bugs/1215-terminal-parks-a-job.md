# 1215. A program that opens a terminal is parked

- **Found by.** The tester of the fixes of workers.
- **How it showed.** Each such job ran eight times.
- **Cause.** At the program's exit the kernel sends its group SIGHUP, which the witness of 928 took for a stop from outside.
- **Fix.** The witness ignores that signal from the kernel.
- **Test.** `TestASignalToAProgramsGroup`.
