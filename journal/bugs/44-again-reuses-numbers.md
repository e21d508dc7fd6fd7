# 44. `load --again --number` gave old numbers to other molecules

- **Found by.** A trial as a chemist would use it.
- **How it showed.** With one row removed, 99 of 100 numbers stood for two molecules.
- **Cause.** The numbers of the plans that were replaced counted as free, though their jobs and results remained.
- **Fix.** A number is used again only for the same rows in the same places.
- **Test.** `loader.TestLoads/again`.
