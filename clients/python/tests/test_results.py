"""A result that a job accepts is stored, whichever thread adds it and when."""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import shardline
from shardline._requests.fields import decode_all
from shardline._transport import wire


@pytest.mark.parametrize("line", range(1, 12))
def test_another_thread_may_add_a_result_at_any_line_of_out(line):
    def trace(frame, event, _):
        nonlocal line
        line -= event == "line" and frame.f_code.co_name == "out"
        if line == 0 and other.ident is None:
            other.start()
            other.join(0.05)  # it waits if this thread holds a lock
        return trace

    job = shardline.WorkJob((), (), 0)
    other = threading.Thread(target=job.out, args=[b"not plain"])
    job.out(1)
    sys.settrace(trace)
    try:
        job.out(2)
    finally:
        sys.settrace(None)
    if other.ident is None:
        other.start()
    other.join()
    assert set(decode_all(job._tuples)) == {(1,), (2,), (b"not plain",)}


def test_a_result_that_would_miss_the_finish_is_refused(behind_proxy, proxy, space):
    space.out("job", 1)
    job, may_answer = behind_proxy.claim("job", int), threading.Event()
    proxy.on_reply = lambda _: may_answer.wait(30)
    with ThreadPoolExecutor() as threads:
        finishing = threads.submit(job.finish)
        proxy.await_request(wire.FINISH)
        try:
            with pytest.raises(shardline.Invalid, match="has been sent"):
                job.out("late", 1)
        finally:
            may_answer.set()
        finishing.result()
