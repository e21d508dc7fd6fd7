# 1258. A later patch of a library is missed

- **Found by.** The tester of the clients.
- **How it showed.** A call inside `mock.patch.object` ran the original function, if the same function had been submitted before.
- **Cause.** The libraries were searched once for each function.
- **Fix.** Each call looks at the functions that its code names in its libraries and their classes, and a new one starts another search. After a tester's try, static methods count too, and a `Mock` refuses its use.
- **Not covered.** A later patch of a function that only the library itself calls. That stays part of bug 531.
- **Test.** `test_a_patch_between_two_calls_arrives`.
