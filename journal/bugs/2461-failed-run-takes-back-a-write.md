# 2461. A torn write in place was saved if its script ran on

- **Found by** a tester of saves.
- **How it showed.** A writer was killed halfway, the script failed three seconds later, and the next run resumed from half a file.
- **Cause.** A write in place counts once it has rested, and a killed writer leaves the same traces as one that has finished.
- **Fix.** A run that fails by itself takes back its last write in place. The worker keeps the version before it, or the state from which the run resumed, and saves that again. A large one is kept as a second descriptor of its temporary file.
- **Test.** `cli.TestCaptures`, "a failed run takes back a write in place".
- **Cost.** Such a failure repeats one more step, even if the write was whole. A resumed state is copied once more on the local disk.
- **What is left** is [a torn write that no failure follows](../open/2461-torn-write-in-place.md).
