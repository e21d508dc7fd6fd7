# 187. With `any` in `--types`, a grown file's old rows loaded again when a column widened

- **Found by.** The tester of clients and connectors.
- **How it showed.** 101 rows made 201 jobs, in two bags.
- **Cause.** Any `--types` excused any difference from earlier loads.
- **Fix.** Only a column whose type the user gave, or another number of fields, sets a load apart.
- **Test.** `loader.TestLoads/types`.
