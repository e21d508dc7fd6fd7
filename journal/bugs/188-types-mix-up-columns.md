# 188. With `--types`, columns of other names went into the same bag

- **Found by.** The tester of clients and connectors.
- **How it showed.** A job had its score as its ID, with exit code 0.
- **Cause.** The same as in [187](187-types-any-loads-twice.md): the refusal was dropped even when the pattern came out the same.
- **Fix.** The same. Types set a file apart only if its pattern differs, since swapped columns can give the same one.
- **Test.** `loader.TestLoads/types`.
