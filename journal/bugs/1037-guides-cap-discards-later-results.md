# 1037. One guide's cap discards the next guide's results

- **Found by.** The tester of campaigns.
- **How it showed.** After "Collecting results" and "Start over", the batch program of the guide to models kept 2 of 3,000 results.
- **Cause.** A cap outlasts `space empty`, and the guide never lifted its own.
- **Fix.** The guide lifts it, and the tutorial says that settings stay.
- **Test.** `test_pages_lift_their_caps`.
