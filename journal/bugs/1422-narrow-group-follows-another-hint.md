# 1422. A narrow bag's group waits for an unrelated dead shard

- **Found by.** The tester of [1012](1012-wide-outs-on-a-full-disk.md), whose fix caused it.
- **How it showed.** After a group of a wide bag, 2 or 3 of 8 clients timed out on a narrow bag's group, whose own shards were up.
- **Cause.** Libraries kept a hint under the bag of an out's first tuple, which is a group's last job. A group with other members followed it, and needed a logged miss there.
- **Fix.** A group's hint carries a hash of its members' signature, in the field that only takes used, and a gateway ignores a hint with another. Every gateway judges that alike, and it covers the libraries of 0.4, which send hints back unchanged. The new libraries also keep the hint under the first member's bag, so that a narrow group between two wide ones does not erase it.
- **Test.** `TestAGroupIgnoresTheHintForAnotherBagsMembers`, `TestAGroupFollowsOnlyTheHintForItsMembers` and `test_a_group_follows_only_the_hint_for_its_members`.
