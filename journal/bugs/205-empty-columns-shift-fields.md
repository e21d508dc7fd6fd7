# 205. Files without headers dropped different empty columns

- **Found by.** A lead of the tester of clients and connectors.
- **How it showed.** `1,,5.0` and `2,3.0,` got one pattern, whose second field had two meanings.
- **Cause.** Each file dropped its own empty columns, and the rest were lined up by order.
- **Fix.** A load's shape keeps each field's place, and files with no header must agree on those, or use `--columns`.
- **Test.** `loader.TestFilesWithoutHeadersMustFillTheSameColumns`.
- **Cost.** Plans have a new optional key, `place`. Those of 0.2 lack it, and are not compared so.
