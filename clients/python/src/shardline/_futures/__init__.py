"""Futures and `eval`: calls of Python functions that travel as jobs. See journal/python/futures.md.

| Module | Its job |
|---|---|
| `tuples` | The shapes of calls and of their outcomes. |
| `packing`, `unpacking` | Turn functions and arguments into bytes, and back. |
| `caller` | Lets one thread submit calls with the settings of another. |
| `outcomes` | Turns results and exceptions into bytes, and back. |
| `uploads` | Stores the large parts of calls as values, once each. |
| `executor` | Keeps the futures, sends their calls and collects their outcomes. |
| `future` | What the program gets for each call. |
| `mailbox` | Where an executor's outcomes wait, with a name or without. |
| `run` | What a worker's child does with a call. |
| `signs` | Tells a worker that the calls which it holds are withdrawn. |
| `live_tuples` | Linda's `eval`. |
| `joblib_backend` | Lets joblib use an executor. |
"""
