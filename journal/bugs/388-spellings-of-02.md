# 388. A table of 0.2 in an unusual spelling is not known under another name

Of a table's values, release 0.2 kept only 64-bit hashes of its rows' text. All else in a plan, its pattern, columns and number of rows, is shared by the equal parts of one library.

So take a file under a new name, and two pasts: 0.2 has loaded the same values in another spelling, or another part of the library. Once the jobs are done, the two spaces differ only in those hashes.
The first past needs a refusal, and the second a load, as the manual of 0.2 says of any other file. Only finding a text with such a hash tells them apart, and a number has no end of spellings:
zeros, spaces, thousands marks and three kinds of sign, in each column separately. A search can prove that two tables are the same, but never that they differ.

**Fix.** The search for spellings from [316](316-renamed-file-of-0.2.md) is deleted. While a name has a plan whose values are unknown, any file that could hold its rows in another spelling is refused (`loader/old_plans.go`).
A wider search was tried first, with plus signs and short fractions, and still missed thousands marks.

**Test.** `loader.TestLoads/renamed`.

**Cost.** Each further part of a library that 0.2 began to load is refused until the old parts have been loaded once more. That writes nothing, and ends the doubt for every spelling.
