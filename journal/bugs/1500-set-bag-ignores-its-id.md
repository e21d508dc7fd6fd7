# 1500. HTTP's `set_bag` ignores its `id`

- **Found by.** The tester of the core.
- **How it showed.** A cap was set with an `id`, and lifted. A repeat of the first request capped the bag again, and deleted 95 of 100 results.
- **Cause.** The key was accepted and dropped, as it is for a read.
- **Fix.** It is refused, as it is for `cancel`. No other client has an ID for a bag's settings.
- **Test.** `exerciseBags` in `TestEveryDescribedOperationWorks`.
- **Cost.** Callers must leave the key out. The finder's case sends it, and now stops at that refusal.
- **Not chosen.** Honouring the ID needs a record that lasts as long as the space, and the catalog remembers only 8,192 requests.
