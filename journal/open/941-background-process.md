# 941. A background process that keeps the output open fails its job

The tester who followed the others' leads found two ways in which good jobs were parked.

**Fixed: Go panics.** A machine whose handler always panicked was started again and again, and used up the tries of one job after another, since a failed job is served first.
A panic in a worker that has done no job is now an interruption: the job goes to the back of the bag, and its first three are free. `TestAWorkerThatPanicsAtEveryStartParksNoJob` shows it.

**Left on purpose: `monitor &`.** A script that exits with 0 while such a process holds its standard output still fails after two seconds, with a message that gives both remedies.
The worker cannot tell a monitor from `dock ligand &` with a forgotten `wait`. Killing the process and storing the output would finish the second job without its results, for good.
The manual said that only a daemon fails the try, and now says what happens. The case asks for the kill, so it still fails. `TestAResultThatIsStillToComeIsNotLost` asks for the opposite.
A tester who did not write this agrees that the case is wrong. The bug stays open because the manual now promises less.
