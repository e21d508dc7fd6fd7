# 2344. A tight limit on processes crashes a worker

Threads count towards `ulimit -u`, and Go's runtime ends a program that cannot make one, with a dump of its stacks and exit code 2. Whether a worker meets that first, or the witness that it cannot start and gives advice for, is chance. No job was parked in seven runs with one try. A program cannot catch this error, so a fix would have to reserve its threads at the start.
