# 2340. A batch that breaks its process parks healthy jobs

A call of a batch counted as one run. If a job broke the process, and the call then failed the later jobs one by one, each lost a try. With one try and batches of 16, three bad jobs of 60 got 18 healthy ones parked.

Now a call's answers are judged in the batch's order, as single jobs are. A failure right after another runs again in a new process, under the same claim. Those jobs run in halves, since a batch of only bad jobs would otherwise take a number of runs that grows with the square of its size.

The test is `cli.TestOnlyASoundProcessBlamesAJob/one_by_one`.
