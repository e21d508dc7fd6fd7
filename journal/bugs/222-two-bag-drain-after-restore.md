# 222. A drain of ints and floats was refused after a restore

- **Found by.** The tester of the fixes to files.
- **How it showed.** A drain that had stopped early in its second bag was refused in a restored cluster. `--salvage` then lost about 190,000 of 201,000 results.
- **Cause.** The last saved takes were repeated with the present round's pattern, which leads to another shard than the one that made them.
- **Fix.** The state also names the bag before, and each take is tried with both. For a state of 0.2, up to 1,024 of the pattern's int and float variants are tried.
- **Test.** `exporter.TestADrainGoesOnElsewhereFromTheStartOfARound`.
- **Cost.** A new field in the drain's state.
