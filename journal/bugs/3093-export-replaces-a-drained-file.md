# 3093. A plain export replaces a drain's only copy

**Found by** a trial of the product as a chemist would use it.

**How it showed.** Leaving `--drain` out of a repeated command replaced the results with an empty file.

**Cause.** A drain that had ended left no trace beside its file.

**Fix.** `export` and `value get` refuse a text file that has [a last state](3098-file-drain-doubles-rows.md), and a Parquet file with a drain's ID in its footer. A text file that release 0.6 drained, or that was renamed, has no such mark.

**Tests.** `cli.TestADrainedFileIsNeitherDoubledNorReplaced`.
