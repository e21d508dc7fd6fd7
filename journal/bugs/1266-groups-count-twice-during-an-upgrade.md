# 1266. Groups count twice against a quota during an upgrade

- **Found by.** The tester who checks records of requests.
- **How it showed.** Beside a node of release 0.4, a space that was four fifths full refused writes.
- **Cause.** A sender went on booking the members that had arrived, with a discount that old leaders do not know.
- **Fix.** Senders book posted members only from cluster version 5, and take over their outboxes when it comes.
- **Test.** `TestMembersAreBookedOnceDuringAnUpgrade`.
- **Cost.** Until the upgrade ends, groups on their way can pass a quota, as in 0.4.
