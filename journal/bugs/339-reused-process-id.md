# 339. A dead load held `wait` for good once another program had its process ID

- **Found by.** The tester of clients and connectors.
- **How it showed.** The load was run again with success, and `wait` never ended.
- **Cause.** A marker's loader counted as alive if any process had its ID.
- **Fix.** A marker also has the time at which its process started.
- **Test.** `loader.TestWhichMarkersAPipeSupersedes`.
- **Cost.** None.
