# 1047. Named claims of a wide bag have no holder

- **Found by.** The tester of wide bags.
- **How it showed.** `held` showed no process for them, and a take-back by process missed them.
- **Cause.** A named attempt's request has no client, and the claim took its client from there.
- **Fix.** From version 5 on, its lease carries the client.
- **Test.** `test_a_named_claim_of_a_wide_bag_has_its_holder`.
