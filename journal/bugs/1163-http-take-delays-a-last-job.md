# 1163. An HTTP take of a member delays its last job

- **Found by.** The tester of the fix to bug 901.
- **How it showed.** After an HTTP `inp` or `cancel` of a member, a `wait` of 2 s timed out.
- **Cause.** Only a slot's next request or a close ended the hold, and HTTP's sessions are pooled. An idle library did the same.
- **Fix.** Go, Python, HTTP and the command line confirm such a take as soon as its caller has it. [Bug 1161](1161-late-undo-of-a-member.md) has the rule and its cost. The test also showed that the OpenAPI file lacked the keys of groups.
- **Test.** `httpapi.TestAMemberThatReachesItsCallerLetsItsGroupGoOn` and `test_an_idle_taker_of_a_member_lets_its_group_go_on`.
