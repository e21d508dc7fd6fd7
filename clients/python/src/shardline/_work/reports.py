"""What a child tells its supervisor, over a pipe of its own.

A report is a MessagePack array of a kind, a job's serial, the seconds that the job ran, and two
values that depend on the kind. It is written before the next job starts, so it is neither
delayed nor lost by anything that the next job does.
"""

from __future__ import annotations

import os
import threading
from multiprocessing.connection import Connection

import msgpack

(
    READY,  # The child has started.
    FINISHED,  # The values are the job's encoded tuples and its updates.
    FAILED,  # The first value is the error.
    TROUBLED,  # The same, but the error was the cluster's and not the job's.
    EXPIRED,  # The job waited too long, and was not started.
    AWAITS_FINISHES,  # The function is about to make a call that could match them.
    AWAITS_BAG,  # The function is about to make a call that could match the loop's jobs.
    NOT_RUN,  # The function returned a generator.
    LEAVING,  # The child takes no more jobs.
    CUT_OFF,  # Its jobs keep failing on a connection that a crash has closed.
    HAD_PROGRAM,  # The job of the next report did.
    HAD_HELPER,  # That job only ran beside a process that its child has not collected.
    REPEATING,  # The function is called again, so the job's time limit starts anew.
) = range(13)


class Reporter:
    def __init__(self, pipe: Connection) -> None:
        self._pipe = pipe
        self._pack = msgpack.Packer().pack
        self._lock = threading.Lock()

    def send(
        self,
        kind: int,
        serial: int = 0,
        seconds: float = 0,
        value: object = b"",
        updates: object = (),
    ) -> None:
        with self._lock:
            data = self._pack((kind, serial, seconds, value, updates))
            while data:
                data = data[os.write(self._pipe.fileno(), data) :]
