# 26. `export -o /dev/stdout` replaced the file behind standard output

- **Found by.** A trial as a chemist would use it.
- **How it showed.** With `>> all.csv`, the earlier rows and all later output were lost, with exit code 0.
- **Cause.** The link was followed to a plain file, which was then replaced.
- **Fix.** A path that names one of the program's own streams is written through that descriptor, and a drain refuses it. Opening it again to append would not do: the shell's own position would later overwrite the rows.
- **Test.** `cli.TestDrainsKeepWhatTheyTake/streams`.
