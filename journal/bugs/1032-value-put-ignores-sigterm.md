# 1032. value put ignores SIGTERM

- **Found by.** A tester of the other testers' leads.
- **How it showed.** `value put -` went on while its input was silent.
- **Cause.** The read took no context.
- **Fix.** The command reads a pipe through a goroutine that it need not wait for.
- **Test.** `TestValues`, with a signal during a silent input.
