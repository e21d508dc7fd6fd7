# 15. A node that went back to 0.1 refused to go forward

**Found by** the reviewer of replication, who wrote none of it.

**How it showed.** After a flag was changed under 0.1, the new program said that `flags.json` was damaged.

**Cause.** 0.1 rewrites the flags and knows nothing of `flags.sum`.

**Fix.** The checksum counts only once the folder is marked with a version that 0.1 refuses. That also mends the folders to which 0.2 has already written one.

**Test.** `cli.TestDataFolders`, in "flags from release 0.1".

**Cost.** Until the version rises, damage to the flags is noticed only as it was under 0.1, if they do not parse.
