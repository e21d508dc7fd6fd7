# 105. `dev` obeyed flags that another user had left in its folder

**Found by** a tester who followed the others' leads.

**How it showed.** Another user had made `/tmp/shardline`, with `trust-local-users` in a node's `flags.json`. `dev` printed `ready`, and that user took the owner's tuple.

**Cause.** Nothing looked at a folder's owner or mode.

**Fix.** `serve`, `dev` and `restore` refuse a folder that another user owns or may write to, that holds one of their files under another owner, or that lies in a folder that another user made in a public place.
`--memory-dir` is checked too. Root counts as the user, and so does a user's personal group, since the usual umask lets it write. A parent folder that a group shares passes, as a lab's project folder must.
`--trust-local-users` lifts the check only on the command line, never from the saved flags.

**Test.** `cli.TestDataFolders`, in "open to others" and, as root, "another user's".

**Cost.** Such a folder needs `chmod go-w`, a subfolder, or the flag at every start.
