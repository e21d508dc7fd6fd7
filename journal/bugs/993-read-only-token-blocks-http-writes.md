# 993. A read-only token holds up everybody's HTTP writes

- **Found by.** The tester of HTTP and access.
- **How it showed.** Thirty dripping puts kept the administrator waiting for 59 s, also after a revocation.
- **Cause.** Room was taken before rights were checked, all tokens shared one queue, and nothing ended a body that was being read.
- **Fix.** Rights are checked first. A token gets three quarters of a room, and is checked again each second of a transfer.
- **Test.** `TestATokenThatMayNotWriteIsRefusedBeforeItsBodyArrives` and `TestOneTokensSlowUploadsHoldUpNoOtherAndEndWhenItIsRevoked`.
- **Cost.** A timer for each HTTP request with a body.
