# 921. Another campaign widens a slow bag

- **Found by.** The tester of the other testers' leads.
- **How it showed.** The results of ten jobs a second lost their order beside a fast campaign on the same two shards.
- **Cause.** A shard reported how many finishes had posted to a home, and the home credited each bag with all of them.
- **Fix.** It reports them by bag. To learn the bags, it opens the messages of one settle in every 250 jobs.
- **Test.** `TestTheJobsOfAnotherCampaignWidenNoBag`.
- **Cost.** A leader unpacks those messages, which was not timed.
