# 1813. `--gpus` hands out devices that are none, or the same ones

- **Found by.** Other systems' bug reports.
- **How it showed.** Jobs ran without a GPU under `NoDevFiles` and `-1`. Two slots both kept `HIP_VISIBLE_DEVICES=2,3`.
- **Cause.** Any word counted as a device, and only CUDA's variable was set.
- **Fix.** Invalid entries end the list, and [AMD's variables are followed](../workers/sharing-a-machine.md#gpus).
- **Test.** `worker.TestTheSecondGPUOfAnAllotment`.
