# 969. A drain's equal parts load back once

- **Found by.** The tester of files.
- **How it showed.** 98 drained tuples loaded back as 50.
- **Cause.** A load knows a file by its rows alone.
- **Fix.** A drain puts its ID in its Parquet file, and that ID enters each row's hashes. Copies of the file are still loaded once.
- **Test.** `equalPartsLoadBack`.
- **Cost.** Parts that 0.4 wrote have no ID, so equal ones still count once. Going by their names would load again every folder that 0.4 has loaded.
