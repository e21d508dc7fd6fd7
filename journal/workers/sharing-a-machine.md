# What a worker's programs share

## Threads

Each child's BLAS started a thread for every core, so four children on four cores took 34 s for work of 0.7 s (1821). The worker now gives each slot its share.

It sets only `OMP_NUM_THREADS`, and Apple's `VECLIB_MAXIMUM_THREADS`. OpenBLAS, MKL and BLIS fall back on the first. Setting their own variables too, as joblib does, would overrule a script that exports only OpenMP's. Go's `GOMAXPROCS` knows the quota of a control group, but is never below 2 for one, so `sys/cores` reads the groups itself.

## Scratch folders

A script's `trap` does not run when dash gets SIGTERM, or at SIGKILL in any shell (1823). So the worker makes and removes the folder, and its guard process does so for a killed worker.

| Option | Why not |
|---|---|
| Point `TMPDIR` at it, which would clean up after every tool | Jobs on clusters read what was staged in `$TMPDIR`, and keep caches there. |
| A folder for each job of a persistent child | Two system calls and a path in each message, for jobs of microseconds that seldom want one. The folder is the child's, and Python empties a part of it after a job that has asked. |
| One parent folder for a worker | A cleaner of old files may remove it under an idle worker, and another user could then make it again. |
| Refuse to start without a temporary folder | Containers with a read-only root run programs that need none. |

## Suspension

A scheduler suspends a worker with its programs, and every system clock runs on (1805). The worker's limits therefore use a clock that it reads ten times a second, where a gap counts as a quarter of a second at most. A handler for SIGCONT would miss the freezer of a control group, and could not tell how long the stop had lasted.

## GPUs

NVIDIA's guide to CUDA's variables says that the list ends at its first invalid entry, so `-1` and Slurm's `NoDevFiles` name no device. AMD's runtime reads `HIP_VISIBLE_DEVICES`, or `CUDA_VISIBLE_DEVICES` if that is empty, or `GPU_DEVICE_ORDINAL` under OpenCL. It applies them to the devices that `ROCR_VISIBLE_DEVICES` has left. So the worker narrows the first three, and only checks the fourth (1813). None of this was run on a GPU.
