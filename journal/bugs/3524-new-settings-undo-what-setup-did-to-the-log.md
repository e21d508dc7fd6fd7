# 3524. New settings undo what `setup` did to the log

- **Found by.** A tester of the fix of 3408.
- **How it showed.** The program logged a line through a counting filter, and an executor's child lost the handler and the level that `setup` had given it. A table that `setup` had filled was empty again if a filter read it.
- **Cause.** A changed hook has the settings sent again, and they replaced the whole log and the hooks' variables.
- **Fix.** A child notes which fields of the log `setup` has changed, and lays them over each later copy of the settings. Handlers stay the same objects, and the program's filters are renewed among those of `setup`. No parcel overwrites a variable that `setup` has got. A hook that `setup` holds stays, so a change to it counts as a change to `setup`.
- **Cost.** If `setup` shares an object with a hook that the program keeps changing, each change starts new children.
- **Left.** A change that `setup` makes inside a hook which it finds through the log, as in `log.handlers[0].formatter.datefmt = ...`, is still lost.
- **Test.** `test_log_settings.py`, the four tests that name `setup`.
