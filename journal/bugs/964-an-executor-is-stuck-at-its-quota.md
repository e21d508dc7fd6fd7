# 964. An executor is stuck at its quota

- **Found by.** A reading of other systems' bug reports, and a trial as a chemist.
- **How it showed.** The arguments of finished calls filled a quota, and `clear` raised `DiskFull`.
- **Cause.** Spare arguments stayed for 30 s, and a named cancellation needed a claim.
- **Fix.** A refused write deletes the spare arguments and tries again. Without a claim, a cancellation takes the call, and stores its outcome once there is room. That also works during a pause.
- **Test.** `test_the_arguments_of_finished_calls_give_way_at_a_quota` and `test_a_name_is_cleared_although_its_space_is_full`.
