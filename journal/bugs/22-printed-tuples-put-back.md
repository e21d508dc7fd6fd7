# 22. `in --max` put back tuples that its reader already had

- **Found by** a reading of the journal, the closing notes and the manual's history.
- **How it showed.** A reader took 1,000 lines and closed the pipe. The exit code was 2, and all 1,000 could be taken again.
- **Cause.** After any failure to print, the command wrote its whole reply back.
- **Fix.** It counts the lines that its output has accepted, and the [undo](../requests/undoing-takes.md) skips those. A tuple that was written in part stays taken, and is shown in the message. If anything was written, the exit code is 4.
- **Test.** `TestATakePutsBackOnlyWhatItHasNotWritten` in `cli`.
- **Cost.** What a pipe has accepted counts as delivered, even if its reader never reads it. Putting that back could double it.
