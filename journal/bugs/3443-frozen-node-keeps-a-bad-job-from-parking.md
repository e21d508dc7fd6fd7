# 3443. One frozen node kept a bad job from being parked

- **Found by** the tester of the fixes to saves and blame. The fix of 3031 caused it.
- **How it showed.** With one node of three frozen, a bad script whose calls all succeeded ran 33 times on two tries, and its campaign never ended.
- **Cause.** A client told its worker of trouble at each silent node, although the next one served the call.
- **Fix.** In Go and Python, a silent node is trouble only once a whole round has failed, or the search for a running node has found none.
- **Tests.** `TestFrozenNodesAreTroubleOnlyIfNoOtherAnswers` in `session`, and `test_a_frozen_node_is_trouble_only_if_no_other_answers`.
- **Cost.** If all nodes are silent, a run is excused after some seconds, and not after half of one. The time that calls lose at one frozen node counts towards a time limit.
