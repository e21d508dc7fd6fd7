# 2344. A tight limit on processes crashes a worker

Threads count towards `ulimit -u`, and Go's runtime ends a program that cannot make one, with a dump of its stacks and exit code 2. Whether a worker meets that first, or the witness that it cannot start and gives advice for, is chance. No job was parked in seven runs with one try. A program cannot catch this error, so a fix would have to reserve its threads at the start.

That would not be enough. In one run of the case under nine limits, three had dumps. Two came from the starters of witnesses, which are Go programs too, and their workers still ended with the advice and exit code 4. The third, with exit code 2, came before the worker had begun its loop, under a limit that its node had nearly used up. Threads that the worker reserves would prevent neither, and leave its programs less room.
