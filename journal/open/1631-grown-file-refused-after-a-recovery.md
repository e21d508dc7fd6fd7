# 1631. A grown file is refused after a recovery that lost nothing

- **Found by.** The tester of the fix to [bug 1590](../bugs/1590-grown-file-doubles-after-a-recovery.md), which brought it to loads without numbers.
- **Cause.** Nothing shows whether the recovery lost the record of an earlier growth, whose rows would be doubled.
- **Fixed.** The refusal advised `--again`, which doubles the old rows. It now says how many those are, and to load the rest from another file. The grown file stays refused after that. `TestTheRefusalOfAGrownFileSaysWhichRowsAreLoaded` shows that.
- **Open.** The refusal stays, since bug 1590 is worse. A count that equals the recorded rows is no proof, since as many may have been taken as have lost their record.
- **Case.** `bugs/reported/found/1631_grown_file_is_refused_after_a_recovery.py`.
