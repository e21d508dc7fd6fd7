"""A result that a job accepts is stored, whichever thread adds it and when."""

import asyncio
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import shardline
from shardline._requests.fields import decode_all
from shardline._transport import wire
from shardline._work.finisher import Finisher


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


def test_a_job_s_table_has_the_results_of_its_process_s_earlier_jobs(space, monkeypatch):
    def dock(job):
        if job.tuple[1] == 300:
            job.out("seen", len(space.table("score", int)))
        job.out("score", job.tuple[1])

    async def send_slowly(finisher, request, *rest):
        if b"score\xcd\x01\x2b" in request.get("tuples", b""):  # the result of job 299
            await asyncio.sleep(1.5)
        return await send(finisher, request, *rest)

    send = Finisher._send
    monkeypatch.setattr(Finisher, "_send", send_slowly)
    space.out_many(("job", n) for n in range(1000))
    assert len(space.table("score", int)) == 0  # which imports pyarrow
    space.work(dock, "job", int, until_done=True)
    assert space.read("seen", int) == ("seen", 300)
