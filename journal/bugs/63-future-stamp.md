# 63. A stamp from the future kept its record in memory for good

- **Found by** the reviewer of the server.
- **How it showed.** After 700 updates with stamps in microseconds, an idle node with `--memory 256MiB` held 732 MiB, also after a restart.
- **Cause.** A record is moved to disk or forgotten only once its stamp has passed, and nothing checked the stamp.
- **Fix.** A gateway ends a write whose stamp is over a day ahead with `outcome_unknown`, since it may be a retry. Lowering the stamp would let a retry run twice; only an undo's is lowered. A node that is short of memory also moves the records
  that are less far ahead. The libraries follow a clock that has been set back by over half a day.
- **Tests.** `TestAWriteWithAFarStampIsNotRun` in `gateway`, `TestStampsFollowAClockThatIsSetFarBack` in `session`, and its twin in `test_engine.py`.
- **Cost.** If a cluster's clock is set back by over a day, the writes that are under way end as unknown, and programs with an older library must be restarted.
