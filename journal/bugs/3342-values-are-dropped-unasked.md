# 3342. `space drop` and `space empty` deleted large values without asking

- **Found by** a tester of the operator's tools.
- **How it showed.** On a terminal, a space that held only values was dropped with no question.
- **Cause.** The command asked only if it had counted a tuple.
- **Fix.** It asks about every space that exists, as the manual says, and the question names large values.
- **Test.** `cli.TestATerminalIsAskedBeforeTuplesAreDeleted`, "only a value", fails without the fix. The case that expected no question without tuples is gone.
