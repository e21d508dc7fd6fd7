# 1570. A script reads a tuple that its slot's last result has outdone

- **Found by.** A reading of the code, during the fixes to announced results.
- **How it showed.** Without the gate, `rd` returned an older tuple, although the last result had a higher priority, or had replaced it in a bag that keeps one.
- **Cause.** A read that has a match did not wait for new tuples.
- **Fix.** Results with a priority, or in a bag with a cap, are announced as changes.
- **Test.** `TestAnnouncedResults`, "priority, no gate" and "cap, no gate".
