"""Takes whose tuples do not reach their callers."""

import asyncio
import re
import threading

import msgpack
import pytest

import shardline
from shardline import ANY, aio
from shardline._transport import wire
from shardline._transport.call import ignore
from support import eventually
from test_engine import JOB, Script


@pytest.fixture
def script():
    return Script()


def assert_undoes(undo, take):
    same = {key: take[key] for key in ("slot", "stamp", "space", "pattern")}
    assert undo == same | {"op": wire.UNDO, "seq": take["seq"] + 1}


def undo_id(text):
    return re.search(r"undo-take-\S+", str(text))[0]


@pytest.mark.parametrize("answered_first", [True, False])
def test_an_abandoned_take_is_undone_once(script, answered_first):
    call, settled = script.take(), []
    request = script.sent_one()
    if answered_first:
        script.reply(request, tuples=JOB, count=1)
    script.engine.abandon(call, lambda: settled.append(True))
    undo = script.sent_one()
    assert_undoes(undo, request)
    script.reply(request, tuples=JOB, count=1)
    script.engine.abandon(call, ignore)
    script.reply(undo, code="overloaded")
    script.run_for(0.6)
    assert script.sent() == [undo]
    script.reconnect()
    assert script.sent() == [undo]
    assert not settled
    script.reply(undo, count=1)
    assert settled
    script.take()
    following = script.sent_one()
    assert (following["slot"], following["seq"]) == (undo["slot"], undo["seq"] + 1)


def test_a_won_take_keeps_its_slot_while_it_could_be_undone(script):
    call = script.take()
    request = script.sent_one()
    script.reply(request, tuples=JOB, count=1)
    assert call.collect() == ("job", 1)
    script.take()
    assert script.sent_one()["slot"] != request["slot"]
    del call
    script.take()
    assert script.sent_one()["slot"] == request["slot"]


def test_a_request_gets_the_slot_that_a_won_take_lets_go(script, monkeypatch):
    monkeypatch.setattr(wire, "MAX_SLOTS", 1)
    monkeypatch.setattr(wire, "SPARE_SLOTS", 0)
    call = script.take()
    script.reply(script.sent_one(), tuples=JOB, count=1)
    script.take()
    assert script.engine.tick() < 0.1
    assert script.sent() == []
    del call
    script.engine.tick()
    assert script.sent_one()["slot"] == 0


def test_a_close_and_a_caller_never_both_get_a_tuple(script):
    collected, left = script.take(), script.take()
    for number, request in enumerate(script.sent()):
        script.reply(request, tuples=msgpack.packb(("job", number)), count=1)
    assert collected.collect() == ("job", 0)
    script.engine.close()
    with pytest.raises(shardline.Closed):
        left.collect()
    script.engine.abandon(left, ignore)
    back = script.sent_one()
    assert_undoes(back, left.request)
    assert not script.engine.closed
    script.reply(back)
    assert script.engine.closed


def test_a_close_names_the_undo_that_it_leaves(script, caplog):
    call = script.take()
    request = script.sent_one()
    script.engine.close()
    script.until(lambda: script.engine.closed)
    assert_undoes(script.sent()[-1], request)
    script.engine.stop(shardline.Closed("the client was closed"))
    assert isinstance(call.error, shardline.OutcomeUnknown)
    assert undo_id(call.error) == undo_id(caplog.text)


@pytest.mark.parametrize("pattern", [("job", int), (ANY, int)])
def test_the_error_of_a_take_that_was_cut_off_fetches_its_tuple(space, proxy, pattern):
    def cut_off_at_the_tuple(reply):
        if "tuples" in reply:
            proxy.may_connect = lambda: False
            proxy.cut()
        return "tuples" not in reply

    space.out("job", 1)
    proxy.on_reply = cut_off_at_the_tuple
    with shardline.connect(proxy.address, space=space.name) as taker:
        with pytest.raises(shardline.OutcomeUnknown) as unknown:
            taker.take(*pattern, timeout=2)
        assert space.count(*pattern).waiting == 0
        assert space.try_take(*pattern, id=undo_id(unknown.value)) == ("job", 1)
        proxy.may_connect = lambda: True
        assert taker.count(*pattern).waiting == 0
    assert space.count(*pattern).waiting == 0


def test_cancelling_a_task_and_closing_loses_no_tuple(space, proxy):
    is_answered = threading.Event()

    def note_the_tuple(reply):
        if "tuples" in reply:
            is_answered.set()
        return True

    async def main():
        taker = await aio.connect(proxy.address, space=space.name)
        task = asyncio.create_task(taker.take("job", int))
        await asyncio.sleep(0)
        # The event loop is busy from here until the close is over.
        engine = taker._client.link()._engine
        assert is_answered.wait(30)
        eventually(lambda: not engine.has_calls)
        task.cancel()
        taker._client.close()
        await asyncio.wait([task])

    space.out("job", 1)
    proxy.on_reply = note_the_tuple
    asyncio.run(main())
    assert space.count("job", int).waiting == 1


def test_a_close_acknowledges_large_takes_that_cannot_be_undone(script):
    large = msgpack.packb(["job", bytes(20_000)])
    calls = [script.take() for _ in range(3)]
    requests = script.sent()
    for request, tuples in zip(requests, (large, JOB, large), strict=True):
        script.reply(request, tuples=tuples, count=1)
    assert all(call.collect() for call in calls)
    del calls[:2]
    script.engine.close()
    receipt, take = script.sent_one(), requests[0]
    assert receipt["op"] == wire.ACKNOWLEDGE
    assert (receipt["slot"], receipt["space"]) == (take["slot"], take["space"])
    assert not script.engine.closed
    script.reply(receipt)
    assert script.engine.closed
