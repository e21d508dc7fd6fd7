# 1182. Workers that a slow node sends away get one lease

- **Found by.** A tester of the core.
- **How it showed.** Claims ended after one lease, and not six, while their workers moved.
- **Cause.** Only planned moves noted that the client had been told to leave.
- **Fix.** Every redirect does, also that of a welcome.
- **Test.** `gateway.TestAHangUpAfterAnEvacuationIsReportedAsAMove`.
