# 401. The dashboard said "finished" while a load without a name was unfinished

- **Found by.** The tester of the operator's tools.
- **How it showed.** A slow pipe fed `load` without `--as`. `wait` was held back, but the campaign's card was green at 100%.
- **Cause.** The fix of 300 gave such a load a marker with an empty name. The page looked loads up only by the bag's name.
- **Fix.** That marker counts for every bag of its space, as it does for `wait` (`dashboard/static/bags.js`).
- **Test.** `dashboard.TestALoadWithoutANameHoldsBackEveryCampaignOfItsSpace`, in a browser.
- **Cost.** None.
