# 3106. An SD file with empty lines between molecules lost its names

- **Found by** a trial as a chemist would use the product.
- **How it showed.** Every molecule but the first had the name `""`.
- **Cause.** The first line was taken for the title, and nothing checked that the fourth had the counts.
- **Fix.** `load` puts a header right by the function that `export` uses, and refuses one that cannot be. That function now prefers counts with a version, since a title may be a number.
- **Test.** `TestLoadPutsAMoleculesHeaderRight`.
