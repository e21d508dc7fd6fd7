"""Numbers beside missing values are floats with nan (C80). Here one file of a folder has no value in a column of ints.
CONTROL=1 has the same rows in one file."""

from common import *

with Cluster(shards=4) as c:
    write(c, "library/a.csv", "id,charge\n1,2\n2,-1\n" + ("3,\n4,\n" if CONTROL else ""))
    if not CONTROL:
        write(c, "library/b.csv", "id,charge\n3,\n4,\n")
    pattern = must(c, "load", c.dir / "library", "--as", "job").strip()
    found = counts(c, '("job", ?int, ?float)')["waiting"]
verdict(found == 4, f"the jobs are {pattern}, and {found} of 4 have a number for their charge")
