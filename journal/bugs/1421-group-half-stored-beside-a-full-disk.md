# 1421. A group is half stored while its last job's shard is full

- **Found by.** The tester of [1012](1012-wide-outs-on-a-full-disk.md) and [1350](1350-named-outs-of-wide-bags.md), whose fixes caused it.
- **How it showed.** Six groups of a wide bag ended as `outcome_unknown`, where 0.4 refused them. Their members could be claimed, and their last jobs waited in outboxes, ahead of earlier groups' reports.
- **Cause.** A part stored the members and posted the last job, whether or not that one's shard was up and had room.
- **Fix.** The gateway first asks the shards that an attempt would post to, with `CheckRoom`. While one is down, no part gets the members. If one is full, the gateway closes the attempt as a miss, and the home refuses the next. The miss is logged and loses to a copy that has run, so the attempts are still those of `wide_take.pml` and `wide_redirect.pml`.
- **Not chosen.** A part's sender learns of a full shard only from a refused delivery, which lets one group through for each part.
- **Cost.** An out of a wide bag's groups takes one more round trip, with a read barrier. A shard that fills or dies between its answer and the delivery still gets its last job late, as it would a finish's results. The repeat of a spread group needs its last job's shard, as in 0.4.
- **Test.** `TestNoPartStoresMembersWhileTheirLastJobsShardIsFull`, `TestNoPartStoresMembersWhileTheirLastJobsShardIsSilent` and `TestAHomeWithoutANameSaysWhetherThereIsRoom`.
