# 3152. A late HTTP take or write acted on the next campaign

- **Found by** the developer who fixed [3134](3134-late-cancel-passes-an-emptying.md).
- **How it showed.** A take and a write without `space_id` waited at a frozen node while their space was emptied. They then removed one of ten new results, and stored an old job.
- **Cause.** The node looked the space's name up when it got to the request, whenever that had come.
- **Fix.** A plain request may only reach a space that the node knew of before the request reached its socket, and otherwise gets status 503. [The design](../requests/late-requests.md#plain-requests) has the options and the costs.
- **Tests.** `httpapi.TestAPlainRequestThatWaitedAtANodeMissesALaterSpace`, `httpapi.TestPlainRequestsGoOnAtEveryNodeAfterAnEmptying`, `gateway.TestANewSpaceIsAnsweredOnlyWhenASilentGatewayHasBeenGivenUp` and `socket.TestInputKeepsTheMarkThatItCameAfter`.
- **What is left** is [a try that a proxy or the network holds](../requests/late-requests.md#what-is-left), which no server can tell from a new request.
