# 1122. Takes follow urgency to a dead shard

- **Found by.** A tester of the fixes of wide bags.
- **How it showed.** Nine of ten takes hung beside healthy matches, just after the urgent shard had lost its majority.
- **Cause.** Bug 916's fix made an attempt there without a reservation.
- **Fix.** The take reserves first, and joins its pool if the shard is dry or stays silent for a second.
- **Test.** `TestATakeMakesNoAttemptOnAnUrgentShardThatIsSilent`.
- **Cost.** One more round trip for a take of an urgent tuple.
