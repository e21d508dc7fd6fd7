# 1267. The repeat of a stored `out` waits for quota room

- **Found by.** The tester who checks records of requests.
- **How it showed.** While shard 0 was down, the repeat got `outcome_unknown` from a healthy shard.
- **Cause.** Room was booked before the request's record was looked up.
- **Fix.** An out, update or move that would have to wait first looks for its outcome.
- **Test.** `TestTheRepeatOfAStoredWriteNeedsNoRoom`.
- **Cost.** A write that waits for room reads its record once more.
