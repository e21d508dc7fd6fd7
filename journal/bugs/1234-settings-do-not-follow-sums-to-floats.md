# 1234. Pauses, order and watches do not follow sums to floats

- **Found by.** A reading of the code, after caps were seen to lapse.
- **How it showed.** A paused and ordered bag of sums got its first float. The sums were then in a bag that was neither, and a watch went silent.
- **Cause.** Each went by a bag's exact signature.
- **Fix.** From cluster version 5 on, a pause and its end cover the bag's family (`tuple.BagSet`). A bag without a width of its own is ordered if another of its family is. The `watch` command takes both kinds of number, as `top` and `export` do. Its cursors stay valid, since the pattern's own bag keeps its short key.
- **Tests.** `pauseAndOrderFollowASumToFloats` and `watchTakesBothKindsOfNumber` in `tools/cli`.
- **Cost.** Bags of one family can no longer be paused apart.
- **Not changed.** A watch in a library or over HTTP is typed, like its `rd` and `scan`, since a program decodes what it gets by the pattern's types. A `?` takes both.
