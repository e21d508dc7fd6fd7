# 17. Cancelling an asyncio task and closing the space lost a tuple

- **Found by** the reviewer of the clients.
- **How it showed.** A consumer's take won while the event loop was busy. The program cancelled the task and left `async with space`, and the tuple was gone: in 3 of 20 shutdowns, and in 8 of 8 if another task was slow to end.
- **Cause.** The engine had ended the call, so the close found nothing to wait for. The task's put-back came later, to an engine that had stopped.
- **Fix.** The engine keeps each won take, with its slot, until nothing refers to the call. The caller and a close race for one atomic `pop`: either the caller gets the tuples, or it gets `Closed` and the close
  [undoes the take](../requests/undoing-takes.md). An undo that a close cannot complete is logged with its ID.
- **Tests.** `test_cancelling_a_task_and_closing_loses_no_tuple` and `test_a_close_and_a_caller_never_both_get_a_tuple`, in `test_undo.py`.
- **Cost.** A weak reference for each take that wins.
