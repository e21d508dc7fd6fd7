# 1523. A weak registry is empty in a child of `work`

- **Found by.** The tester of the clients.
- **How it showed.** A `WeakSet` of the program's live objects had none.
- **Cause.** The variable that kept them alive was not sent, since the function did not name it.
- **Fix.** The reader keeps whatever a weak collection has.
- **Test.** `test_every_way_gives_the_program_s_own_result`, with "weak registries".
