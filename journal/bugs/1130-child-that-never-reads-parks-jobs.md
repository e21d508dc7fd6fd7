# 1130. A child that never reads a job parks jobs

- **Found by.** The tester of the worker loops' fixes. No release had it.
- **How it showed.** A child died 0.4 s after its `ready`, and both jobs were parked. Release 0.4 exits with 4.
- **Cause.** The fix of 1022 blamed a job that two children left unread, though nothing showed that the program could read any.
- **Fix.** Until a child of the worker has answered, that is an interruption, and the fourth ends the worker with 4. A batch is halved first. Counting only different jobs would miss a campaign of two jobs, or of equal ones.
- **Test.** `TestAChildsOwnFaultParksNoJob`.
- **Cost.** A job that kills its reader, and that a new worker gets four times before any other, stops that worker. The next one parks it. A broken worker that is restarted again and again uses up its jobs' free interruptions, and then their tries.
