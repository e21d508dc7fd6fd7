# 995. One client's watches get all others refused

- **Found by.** The tester of HTTP and access.
- **How it showed.** Beside 1,000 watches of one client, another's only watch got `overloaded`.
- **Cause.** Pulls had one account for all clients.
- **Fix.** Each client's pulls are counted. One that has no more than an equal part goes on, up to twice the share.
- **Test.** `gateway.TestAClientWhoseWatchesFillTheirMemoryGetsNoOtherRefused`.
