# 1560. A pattern passes over an unmounted folder whose name has a dot

- **Found by.** The tester of the fix of 1371.
- **How it showed.** With a broken link named `zinc-22.2`, `load 'lib/*/*.smi'` loaded half a library, and exited with 0.
- **Cause.** Any extension marked a broken link as a file's.
- **Fix.** Only the endings of logs do. Those of tables do not, since Spark names folders that way.
- **Cost.** A broken link such as `README.md` now gets the refusal too, as a tester showed.
- **Test.** `TestABrokenLinkWithADotInItsNameMayBeAFolder`.
