# 620. A crowded client's `out` with a far stamp made its gateway panic

- **Found by.** Reading the check for room while wide bags were built.
- **How it showed.** A client whose waiting requests filled the node's share sent an `out` whose stamp was over a day ahead. The gateway followed a nil pointer.
- **Cause.** A write that waits for the leaders' clocks is checked for room like a take, and that check read the route of its pattern. An `out` has none.
- **Fix.** A request without a route is not narrow, so it is refused.
- **Test.** `gateway.TestACrowdedClientsOutWithAFarStampIsRefused`.
