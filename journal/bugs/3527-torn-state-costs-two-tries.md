# 3527. One torn state cost two tries

- **Found by.** A tester of the fix of [3449](3449-taking-back-ends-a-copy.md), which caused it.
- **How it showed.** With `--tries 2`, a job was parked with a whole state that had never run.
- **Cause.** A copy that went on from a withdrawn state paid a try for failing on it.
- **Fix and test.** As for [3526](3526-copy-brings-a-torn-state-back.md). The tester's case failed before, and passes.
