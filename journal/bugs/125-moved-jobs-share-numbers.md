# 125. Moved jobs and newly loaded ones got the same numbers

- **Found by.** A tester who followed others' leads.
- **How it showed.** Twenty jobs had ten numbers.
- **Cause.** `--number` counted on from the space's loads, which a move leaves behind.
- **Fix.** It also counts on from the highest number in the bag, found by counts with a range, which see claimed, delayed and parked jobs too. The usual cost is one count. A move still keeps the numbers of its jobs, as it keeps all their fields.
- **Test.** `loader.TestLoads/moved_jobs`.
