# 1631. A grown file is refused after a recovery that lost nothing

- **Found by.** The tester of the fix to [bug 1590](1590-grown-file-doubles-after-a-recovery.md), which brought it to loads without numbers.
- **Cause.** Nothing shows whether the recovery lost the record of an earlier growth, whose rows would be doubled.
- **First attempt.** The refusal said to load the rest from another file, and the grown file stayed refused for good.
- **Fix.** The refusal stays, since bug 1590 is worse, and a count that equals the recorded rows is no proof. The user can now name the first new row with `--from-row`. That makes a plan, so the file is recognised from then on.
- **Test.** `TestAGrownFileGoesOnFromTheRowThatTheUserNames`.
