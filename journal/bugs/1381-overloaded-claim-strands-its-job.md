# 1381. A claim that is refused as overloaded strands its job

- **Found by.** The tester of a record of requests under faults.
- **How it showed.** A job stayed claimed for a connected client whose claim had been refused.
- **Cause.** The gateway passed over the hinted attempt and refused the claim. The client's cancel crossed the refusal, and made that attempt.
- **Fix.** That of bug 1380.
- **Test.** `TestACancelThatCrossesTheLastReplyMakesNoAttempt`.
