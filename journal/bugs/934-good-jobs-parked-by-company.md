# 934. A dead GPU or another space's killer parks good jobs

- **Found by.** The tester of worker loops.
- **How it showed.** One failing slot parked 50 of 300 equal jobs. A healthy job was parked beside another space's fatal one.
- **Cause.** A slot's streak counted different tuples. Each space had a crew of its own.
- **Fix.** The streak counts failures. A worker's spaces have one crew and one spread.
- **Test.** `TestASlotIsDoubtedAlthoughAllJobsAreEqual` and `TestASuspectRunsApartFromTheWorkersOtherSpaces`.
- **Cost.** A suspect, or a space that is about to be given up as broken, waits for the other spaces' running jobs too.
