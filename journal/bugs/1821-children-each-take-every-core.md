# 1821 and 1823. Programs each take every core, and leave their scratch folders

- **Found by.** A trial as a user, and other systems' bug reports.
- **How it showed.** NumPy ran 50 times slower. The guide's `nproc` gave one slot under `OMP_NUM_THREADS=1`. Each stopped try of the docking recipe left its folder.
- **Cause.** The worker left threads and folders to its programs.
- **Fix.** It [shares out the cores, and owns the folders](../workers/sharing-a-machine.md). `--jobs auto` counts the cores.
- **Test.** `cli.TestProgramsShareTheCores`, `cli.TestScratchFoldersAreRemoved`, `cores.TestQuotasLimitTheCores`.
