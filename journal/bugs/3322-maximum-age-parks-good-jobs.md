# 3322. With a maximum age, a hung machine parks good jobs

The tester of the clients found 7 of 120 good jobs parked by a worker whose handlers all hung, and which was never stopped.

**Cause.** The shard counted a try at the maximum age, and the loop took that for any lost claim, which it does not judge.

**Fix.** The loop stops the run itself at that age, drops what it returns, and judges it as a failure. The claim lasts a second longer, so a frozen worker's job comes back that much later. Only telling the worker's record of the loss would have left each job that the machine met with one try less.

**Test.** `TestAMachineThatHangsUntilTheMaximumAgeIsJudged`.
