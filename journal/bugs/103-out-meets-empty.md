# 103. An `out` ran twice, or was called refused, if its space was emptied meanwhile

- **Found by** the tester of the core, and by one who followed the clients' leads.
- **How it showed.** An HTTP `out` was stored, wholly or on some shards, and the space was emptied before it was answered. It then got 404, or ran again in the new space, so tuples that had been taken came back.
- **Cause.** A shard that has dropped a space answers `no_space` whether or not an earlier copy ran, and a partly stored `out` passed that code on. HTTP and Python take it to mean that nothing ran, and repeat the request.
- **Fix.** An `out`, `update` or `move` gets `no_space` only if it surely did not run. It gets `outcome_unknown` if some shard has stored a part, if the gateway has sent its call twice, or if the client has sent it on two connections.
  Looking for the slot's record first would have been more exact, but named records go with their space, and a gateway cannot route to a space that it has forgotten.
- **Tests.** `TestAnOutIsToldOfNoSpaceOnlyIfNoneOfItHasRun` in `gateway`, `TestAnOutThatWasSentTwiceMayHaveRunInADroppedSpace` in `session`, and its twin in `test_engine.py`.
- **Cost.** A write that races with `space empty` gets `outcome_unknown` more often.
