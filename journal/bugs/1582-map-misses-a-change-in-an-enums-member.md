# 1582. `map` misses a change in an enum's member

- **Found by.** A tester, as a lead.
- **How it showed.** A generator changed a list in a member between its items, and each call got the first list.
- **Cause.** A member is pickled by its name or value alone, so no fingerprint had its attributes.
- **Fix.** An enum's fingerprint has them.
- **Test.** `test_map_sends_an_enums_member_as_it_was_yielded`.
