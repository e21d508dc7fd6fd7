# 3138. An HTTP move goes on into another space of its target's name

- **Found by.** The tester of steering in release 0.6.
- **How it showed.** It reported 1,000 moved, and the target held 500.
- **Cause.** The cursor pinned only the source.
- **Fix.** The gateway's cursor has the target behind its places, where release 0.6 ignores it. A step for another target moves nothing, and gets `no_space`.
- **Test.** `httpapi.TestAMoveStaysWithTheTargetThatItWasBegunFor`.
