# 1201. One new leader makes every probe write to every shard

- **Found by.** A reading of the stalls of bug 171, most of which began within three seconds of a change of members.
- **How it showed.** Probes, and updates that wait for them, took over 5 s although no shard was down.
- **Cause.** For three seconds after any stream had started again, each probe logged a mark on each of its shards. The fault check makes 400 probes of 64 shards a second. And one failed recheck started a probe again on all its shards, with marks.
- **Fix.** Only the failed shard is watched again, and then all are confirmed again. A probe logs marks everywhere only after its second failure, and the gateway's other probes then do so for a second. `models/probe.pml` checks this with `AGAIN`, and shows with `KEEP_CONFIRMED` that confirming only the failed shard is wrong.

| One probe of 64 shards | Hops before | Marks before | Hops | Marks |
|---|--:|--:|--:|--:|
| Just after a leader has moved | 2 | 64 | 2 | 0 |
| One moves meanwhile | 4 | 64 | 3 | 0 |
| One moves in every pass | 4 | 64 | 5 | 64 |

- **Cost.** The last row's further hop.
- **Tests.** `TestAProbesHopsAndMarksAreBoundedWhileLeadersMove` and `TestProbesLogMarksFromTheStartOnlyWhileOthersHaveNeededThem` in `gateway`. The scripted shard of an older test there confirmed a watch while it held a match, which no leader does. It now refuses.
