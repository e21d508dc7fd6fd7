# 1237. A member that Python's caller has holds its group without limit

- **Found by.** The tester of the fix to bug 1161, which caused it.
- **How it showed.** After `take`, native code held the interpreter lock, and the last job never came. After `os.execv` it came a minute late.
- **Cause.** Only the link's thread confirms a take, after `take` has returned, and the gateway renewed the hold until then.
- **Fix.** Before `take` returns, the library writes a notice of delivery, which is a ping with the take's slot and sequence number. The gateway then holds the group for just 3 s more, which leaves an interrupt the time for its undo. The confirmation follows as before.
- **Test.** `test_a_taker_that_goes_into_native_code_lets_its_group_go_on` and `sim.TestHowLongATakenMemberHoldsItsGroup`.
- **Cost.** A take of members waits for one write by the link's thread. A program that stops that thread gets its last job 3 s late. The notice does not wait for a socket that is down or full, so the older limits apply then.
- **Rejected.** Sending the confirmation itself first. It ends the shard's record of the tuples, so Ctrl-C between it and the return would lose them.
- **Under asyncio.** The first fix blocked the event loop for each write, while each won take had a timer of 10 ms, so 20,000 takes never ended. Now all won takes share one timer. Awaiting the write caused bug 1430. See `test_many_asyncio_takes_of_members_end_at_once`.
