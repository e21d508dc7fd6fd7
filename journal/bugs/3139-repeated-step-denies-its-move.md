# 3139. A repeated step of a move says that nothing changed

- **Found by.** The tester of steering in release 0.6.
- **How it showed.** The step had moved 80 jobs. After its target was dropped, its repeat got `no_space`.
- **Cause.** The repeat looked for the record of a single take, and not for those of the step's parts.
- **Fix.** A named step that has lost its target closes its parts, and adds up what they had recorded. Its cursor stays, so the next step gets `no_space`.
- **Test.** `httpapi.TestAMoveStaysWithTheTargetThatItWasBegunFor`.
