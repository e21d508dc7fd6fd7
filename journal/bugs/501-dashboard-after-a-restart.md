# 501. After a restart, the dashboard showed a failing or hung campaign as healthy

- **Found by** a trial in a browser.
- **Cause.** The page judged by failed tries and job lengths, which only memory holds. Without the first, a failing campaign looked newly loaded. Without the second, no claim was overdue, so none was listed.
  In the same way, the warning about jobs of other types lasted only while a worker waited.

| Option | Verdict |
|---|---|
| Replicate the count, the last error and the lengths | Not built. It changes the stored format and adds to every finish, for figures that only people read. |
| Keep the history in the browser's storage | Not built. A page that is first opened after the restart has none. |
| Report what the shards already store | Chosen. A job that has failed or been lost has a note, a claim has an age, and a bag of other types has tuples. |

- **Cost.** After a restart, a list of bags seeks the store once for each bag whose notes memory does not know. A healthy campaign of long jobs has a warning from a restart until its next finish.
- **What is left.** The error's text is gone until the next try fails, since only a parked job stores it.
- **Tests.** `dashboard/restart_test.go`, in Chromium.
