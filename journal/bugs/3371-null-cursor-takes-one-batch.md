# 3371. A `null` cursor makes one batch look like a whole move

The tester of the clients gave this as a lead. HTTP's `move`, `cancel` and `requeue` answered it without a cursor, so a loop that starts with `None` could stop after one batch.

**Cause.** A key that is `null` counted as absent, and without a cursor these change one batch.

**Fix.** They refuse it. Taking it for a start would mislead a program that repeats the request until its count is 0, since a walk's step may count none.

**Test.** `TestAWalkRefusesANullCursor`.
