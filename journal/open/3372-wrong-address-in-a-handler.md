# 3372. A handler's wrong address passes for the cluster's trouble

A tester of the Go library saw a handler return `ErrUnavailable` from an address of its own at which nothing listened. Its job ran again and again at no cost of a try, and was never parked.

[The cluster's trouble costs no try](../workers/whose-fault.md), and this error looks the same as that of a second connection to the worker's own cluster through a dead node. Comparing the addresses would cost tries wherever one node has two names. No fix was built.

The case is `bugs/reported/left/3372_wrong_address_in_a_handler_is_excused.py`.
