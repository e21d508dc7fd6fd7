# 3007. A restart file inside a saved folder was packed twice

- **Found by** a tester of saves.
- **How it showed.** With `--state-file run/state.cpt,run`, resumed runs had a restart file newer than their frames, and stored trajectories had holes. With a link, the state could not be unpacked.
- **Cause.** The walk of the folder added the file again, unchecked, and the later entry won.
- **Fix.** A state has each name once. In unpacking the first entry stands, in Go and Python, which also mends the states that 0.6 has stored.
- **Test.** `restart.TestAFileInASavedFolderIsTakenOnce`, `savefile.TestTheFirstOfTwoEntriesStands` and `test_the_first_of_two_entries_stands`.
