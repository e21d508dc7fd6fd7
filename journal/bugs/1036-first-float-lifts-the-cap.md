# 1036. A first float lifts the cap of sums

- **Found by.** A reading of the journal.
- **How it showed.** Under a cap of 3, one float among fifty results left 43 sums.
- **Cause.** The sums moved to the bag of floats, which had no cap.
- **Fix.** A bag that sums enter gets the cap of its family, and loses it with that bag. One that may hold other tuples gets none, since nobody has agreed to lose those.
- **Test.** `TestSumsTakeTheirCapAlongWhenTheyBecomeFloats`.
