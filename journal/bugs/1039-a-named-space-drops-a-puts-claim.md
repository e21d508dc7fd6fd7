# 1039. A named space drops a put's claim

- **Found by.** A tester of values.
- **How it showed.** Under `work`, `value put --space` kept the values of failed tries.
- **Cause.** The flag always dropped the job's claim.
- **Fix.** It does so only for another space.
- **Test.** `TestValues`, with the job's own space named.
