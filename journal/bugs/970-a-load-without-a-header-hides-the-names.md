# 970. A load without a header hides the names

- **Found by.** The tester of files.
- **How it showed.** Later files had their columns swapped.
- **Cause.** The first plan that fitted was followed, and one without names fits any order.
- **Fix.** Among other files' plans, those with names come first.
- **Left.** By reading, a file that fits no named plan can still follow an unnamed one, and so can a file whose own earlier plan has no names.
- **Test.** `TestHeadersAreLinedUpAfterALoadWithoutOne`.
