# 1190. HTTP ignores keys in the query

- **Found by.** A tester of the clients.
- **How it showed.** `out?id=a` stored twice, and `empty?pattern=a` emptied the whole space.
- **Cause.** Only the body was checked for unknown keys.
- **Fix.** Every route refuses the keys of a query that it does not read.
- **Test.** `httpapi.TestKeysInTheQueryAreRefusedAndChangeNothing`.
