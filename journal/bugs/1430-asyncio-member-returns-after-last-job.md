# 1430. A member that an asyncio take gives back comes after its last job

- **Found by.** The tester of the fix to bug 1237, which caused it.
- **How it showed.** Other tasks kept the event loop busy for over 3 s, and the take's `wait_for` expired. The member then waited beside its group's last job.
- **Cause.** The take announced its delivery and then yielded to the loop, where it could be cancelled long after the hold had ended.
- **Fix.** It waits for the notice's write without yielding, as a blocking take does. That no longer freezes the loop, since all won takes share one timer.
- **Test.** `test_an_asyncio_take_gives_no_member_back_after_the_last_job`.
- **Cost.** Each take of members stops the loop for one write by the link's thread. In one run on busy cores, 10,000 at once took 3.9 s instead of 1.7 s. Claims and other takes are not affected.
- **Rejected.** Sending no notice under asyncio, which brings bug 1237 back.
