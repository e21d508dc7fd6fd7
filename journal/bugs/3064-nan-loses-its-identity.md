# 3064. `numpy.nan` stops being `numpy.nan`

- **Found by.** A tester of Python's functions.
- **How it showed.** `is numpy.nan`, and a dict with that key, answered otherwise in a job.
- **Cause.** Pickle makes a new object of every float.
- **Fix.** A float that is not finite goes by the library's name for it, or else stays one object.
- **Test.** The program "missing values".
