# 434. One suspended `finish --keep-min` made another job's `finish` fail

- **Found by** the tester of the fixes of moves and files.
- **How it showed.** A `finish` with a float waited 30 s and failed, with its result not stored, while another with an int was suspended.
- **Cause.** Since the fix of 384 it waits for the notices of ints. A frozen client's lasts 30 s, which is also the default `--timeout`, so no time was left for the finish.
- **Fix.** All those waits together end after half of the command's time. It then goes on as when a notice has run out: it merges what is stored, and finishes.
  Only the wait is bounded. A shorter context for the whole step could have ended a merge that holds a claim.
- **Test.** "suspended int" in `cli.TestNoSilentWrongAnswers`.
- **Cost.** A client that stays suspended for longer merges its int just after its finish, so a read in between may miss it. That took 30 s before, and by default takes 15 s now.
