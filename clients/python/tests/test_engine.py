"""The protocol logic against a scripted node, with no socket and a clock that the test moves."""

import msgpack
import pytest

import shardline
from shardline._jobs import claims as _claims
from shardline._requests import bags, operations, spaces
from shardline._transport import claim_lists, wire
from shardline._transport.call import Call, ignore
from shardline._transport.clock import Clock
from shardline._transport.engine import Engine

SPACE = 7
CALENDAR = 1_800_000_000.037
JOB = msgpack.packb(("job", 1))
PATTERN = ("job", int)


class Script:
    def __init__(self):
        self.real = 100.0
        self.engine = Engine(1, Clock(self.real, CALENDAR))
        self.connect()
        self.submit(operations.greeting("default"))
        self.reply(self.sent_one(), space=SPACE)

    def connect(self):
        self.engine.connected({"stamp": 5000}, can_move=True)

    def reconnect(self):
        self.engine.disconnected("cut")
        self.connect()

    def submit(self, call, timeout=None):
        call.notify, call.timeout = ignore, timeout
        self.engine.submit(call)
        return call

    def take(self, name=None, timeout=None):
        return self.submit(operations.match("default", wire.IN, PATTERN, name), timeout)

    def sent(self, pings=False):
        data, frames = self.engine.stream.outgoing, []
        while data:
            end = 4 + int.from_bytes(data[:4], "big")
            frames.append(wire.parse(data[4:end]))
            del data[:end]
        return [frame for frame in frames if (frame["op"] == wire.PING) == pings]

    def sent_one(self):
        (request,) = self.sent()
        return request

    def reply(self, request, **fields):
        self.engine.received(wire.frame({"slot": request["slot"], "seq": request["seq"], **fields}))
        self.engine.tick()

    def run_for(self, seconds):
        """Let time pass with the engine woken whenever it asks."""
        end = self.real + seconds
        while self.real < end:
            self.jump(min(max(self.engine.tick(), 0.001), end - self.real + 1e-9))
        self.engine.tick()

    def until(self, condition):
        """Let time pass until condition holds, and return how long that took."""
        began = self.real
        while True:
            sleep = self.engine.tick()
            if condition():
                return self.real - began
            self.jump(sleep + 1e-6)

    def until_pinged(self):
        return self.until(lambda: self.sent(pings=True))

    def until_left(self):
        return self.until(lambda: self.engine.stream.broken)

    def pong(self):
        self.reply({"slot": 0, "seq": 0})

    def jump(self, seconds):
        self.real += seconds
        self.engine.clock.advance(self.real)


@pytest.fixture
def script():
    return Script()


def test_a_request_is_repeated_unchanged_with_its_last_attempt(script):
    script.take()
    first = script.sent_one()
    script.run_for(0.1)
    script.reply(first, offer=(1, 9, 77))
    committed = script.sent_one()
    assert committed == {**first, "attempt": (1, 9, 77), "stamp": committed["stamp"]}
    assert committed["stamp"] > first["stamp"]
    script.run_for(0.1)
    script.reconnect()
    assert script.sent() == [committed]


def test_a_request_that_a_revocation_has_cancelled_unheard_is_made_again(script):
    call = script.take()
    first = script.sent_one()
    script.reconnect()
    script.reply(script.sent_one(), code="timeout")
    again = script.sent_one()
    assert (again["slot"], again["seq"]) != (first["slot"], first["seq"])
    script.reply(again, tuples=JOB, count=1)
    assert call.collect() == ("job", 1)


def test_a_repeat_that_was_cancelled_is_not_made_again(script):
    call = script.take(timeout=0.1)
    script.run_for(0.1)
    assert script.sent()[-1]["cancel"]
    script.reconnect()
    script.reply(script.sent_one(), code="timeout")
    assert script.sent() == []
    assert isinstance(call.error, shardline.Timeout)


def test_offers_are_ignored_after_a_cancel(script):
    call = script.take(timeout=0.1)
    request = script.sent_one()
    script.run_for(0.1)
    assert script.sent() == [{**request, "cancel": True}]
    script.reply(request, offer=(1, 9, 77))
    assert script.sent() == []
    script.reply(request, code="timeout")
    assert isinstance(call.error, shardline.Timeout)


@pytest.mark.parametrize("times_out", [True, False])
def test_a_setting_names_a_fresh_version_and_is_cancelled_if_given_up(times_out):
    for steps in (
        bags.choose(
            "default",
            PATTERN,
            width=None,
            keep=10,
            field=1,
            lowest=False,
            confirm=True,
            require_tag=None,
            rate=None,
            timeout=1,
        ),
        spaces.change_pause("pause", "default", PATTERN, 1),
        spaces.change_pause("unpause", "default", PATTERN, 1),
        spaces.choose("default", 1 << 30, None, 1),
    ):
        assert next(steps).request["name"] == "space.list"
        steps.send([{"version": "16"}])
        assert steps.throw(shardline.errors.Conflict("passed")).request["name"] == "space.list"
        call = steps.send([{"version": "17"}])
        assert b'"version": "17"' in call.request["body"]
        script = Script()
        script.submit(call, timeout=0.1)
        cancel = {**script.sent_one(), "cancel": True}
        if times_out:
            script.run_for(0.1)
        else:
            script.engine.abandon(call, ignore)
        assert script.sent() == [cancel]
        assert not times_out or isinstance(call.error, shardline.OutcomeUnknown)
        script.reconnect()
        assert script.sent() == []


def test_a_take_that_beats_its_time_out_is_returned(script):
    call = script.take(timeout=0.1)
    script.run_for(0.1)
    script.reply(script.sent()[0], tuples=JOB, count=1)
    assert call.parse(call.reply) == ("job", 1)


def test_an_abandoned_named_take_stays_with_its_name(script):
    script.engine.abandon(script.take(name="n"), ignore)
    script.reply(script.sent()[0], tuples=JOB, count=1)
    assert script.sent() == []


def test_a_hint_serves_one_unnamed_take_while_it_is_fresh(script):
    def attempt_after_hint(seconds, name=None):
        script.take()
        script.reply(script.sent()[-1], tuples=JOB, count=1, hint=(1, 3, 0))
        script.jump(seconds)
        script.take(name)
        script.take(name)
        return [request.get("attempt") for request in script.sent()]

    assert attempt_after_hint(0.01) == [(1, 3, 0), None]
    assert attempt_after_hint(0.2) == [None, None]
    assert attempt_after_hint(0.01, name="n") == [None, None]


def test_an_out_passes_over_eight_full_shards_as_new_requests(script):
    call = script.submit(operations.out("default", ("job", 1), None))
    request = script.sent_one()
    for shard in range(8):
        script.reply(request, code="disk_full", message="", elsewhere=True, hint=(1, shard, 0))
        refused, request = request, script.sent_one()
        assert request["attempt"] == (1, shard, 0)
        assert request["seq"] > refused["seq"]
    script.reply(request, code="disk_full", message="", elsewhere=True, hint=(1, 9, 0))
    assert isinstance(call.error, shardline.DiskFull)


def test_only_the_first_copy_of_a_claim_says_that_its_hint_is_fresh(script):
    def claim():
        script.submit(operations.match("default", wire.CLAIM, PATTERN, None))
        return script.sent_one()

    script.reply(claim(), tuples=JOB, count=1, hint=(1, 3, 0))
    script.jump(0.2)
    first = claim()
    assert (first["attempt"], first.pop("fresh")) == ((1, 3, 0), True)
    script.reconnect()
    assert script.sent_one() == first


def test_a_reply_to_an_earlier_request_in_the_slot_is_ignored(script):
    script.submit(operations.match("default", wire.RD, PATTERN), timeout=0.1)
    read = script.sent_one()
    script.run_for(0.1)
    call = script.take()
    assert script.sent()[-1]["slot"] == read["slot"]
    script.reply(read, tuples=JOB, count=1)
    assert call.reply is None


def test_stamps_never_go_back(script):
    script.take()
    first = script.sent_one()
    script.reply(first, tuples=JOB, count=1, stamp=10)
    script.take()
    assert script.sent_one()["stamp"] == first["stamp"]


def test_a_silent_node_is_left_in_time_to_ask_another_within_a_second(script):
    script.take()
    assert 0.5 < script.until_left() < 0.7
    assert script.sent(pings=True)


def test_a_node_that_slows_down_is_kept(script):
    script.take()
    for delay in 0.35, 1, 2.5, 2.5:
        script.until_pinged()
        script.run_for(delay)
        assert not script.engine.stream.broken
        script.pong()


def test_a_slow_node_that_freezes_is_left_in_time_for_the_next_to_answer(script):
    test_a_node_that_slows_down_is_kept(script)
    assert script.until_left() < 4


def test_if_every_node_is_very_slow_the_client_soon_stays_with_one(script):
    test_a_node_that_slows_down_is_kept(script)
    for _ in range(2):
        script.until_left()
        script.reconnect()
    for _ in range(10):
        script.until_pinged()
        script.run_for(6)
        assert not script.engine.stream.broken
        script.pong()


def test_timeout_grows_with_each_silent_node_and_is_then_forgotten(script):
    script.take()
    waits = []
    for _ in range(3):
        waits.append(script.until_left())
        script.reconnect()
    assert waits == pytest.approx([0.62, 1.02, 1.82], abs=0.01)
    script.reply(script.sent_one(), tuples=JOB, count=1)
    script.run_for(15)
    script.take()
    assert script.until_left() < 0.7


@pytest.mark.parametrize("pause", [0.1, 0.24, 0.5, 5])
def test_a_pause_before_the_ping_is_written_takes_none_of_the_nodes_time(script, pause):
    script.take()
    script.until_pinged()
    script.jump(pause)
    assert script.until_left() > 0.4


def test_a_node_whose_replies_are_slow_gets_few_pings_until_it_is_prompt_again(script):
    def write(took):
        script.submit(operations.out("default", ("row", 1), None))
        request = script.sent_one()
        script.jump(took)
        script.reply(request)

    write(1.5)
    script.sent(pings=True)
    script.submit(operations.out("default", ("row", 1), None))
    request = script.sent_one()
    assert 1 <= script.until_pinged() <= 3.5
    script.reply(request)
    for _ in range(5):
        write(0.001)
    script.take()
    assert script.until_pinged() < 0.25


@pytest.mark.parametrize(("pong_after", "least", "most"), [(0.001, 0, 0.3), (0.04, 2, 3.5)])
def test_slow_replies_put_off_pings_only_beside_slow_pongs(script, pong_after, least, most):
    script.submit(operations.out("default", ("row", 1), None))
    request = script.sent_one()
    for _ in range(3):
        script.until_pinged()
        script.run_for(pong_after)
        script.pong()
    script.sent(pings=True)
    script.reply(request)
    script.take()
    assert least < script.until_pinged() < most


def test_an_answered_request_brings_no_pings_for_one_that_has_long_waited(script):
    script.take()
    for _ in range(5):
        script.until_pinged()
        script.reply({"slot": 0, "seq": 0})
    script.submit(operations.out("default", ("row", 1), None))
    script.reply(script.sent_one())
    assert script.until_pinged() > 3


def test_slow_pings_fall_on_the_calendars_beat(script):
    script.take()
    beats = []
    for _ in range(9):
        script.until_pinged()
        beats.append((CALENDAR + script.real - 100) * 10)
        script.run_for(0.013)
        script.pong()
    assert beats[-4:] == pytest.approx([round(beat) for beat in beats[-4:]], abs=0.001)


def test_a_node_is_kept_while_it_is_still_taking_a_large_request(script):
    script.take()
    script.until_pinged()
    for _ in range(100):
        script.run_for(0.3)
        script.engine.stream.note_drained(0)
    assert not script.engine.stream.broken
    assert script.until_left() < 2


def test_the_clients_own_pause_is_not_the_nodes_silence(script):
    script.take()
    script.run_for(0.3)
    assert script.sent(pings=True)
    script.jump(3600)
    script.engine.tick()
    assert not script.engine.stream.broken
    script.reply({"slot": 0, "seq": 0}, stamp=3_605_000)
    script.run_for(0.4)
    assert not script.engine.stream.broken


def test_move_leaves_a_node_but_not_one_just_reached(script):
    script.take()
    request = script.sent_one()
    script.reply(request, move=True)
    assert not script.engine.stream.broken
    for _ in range(4):
        script.run_for(0.3)
        script.reply({"slot": 0, "seq": 0})
    assert script.engine.stream.broken == "the node is cut off from the cluster"


def test_close_hands_back_held_claims_but_not_one_being_finished(script):
    call = script.submit(_claims.claim("default", JOB, 2, {}, None))
    script.reply(script.sent_one(), tuples=JOB * 2, count=2, claims=[(1, 11), (2, 22)])
    script.submit(_claims.BaseJob(call.parse(call.reply)[0])._finish(None))
    script.engine.close()
    finish, release = script.sent()
    assert (finish["op"], finish["claim"]) == (wire.FINISH, (1, 11))
    assert (release["op"], release["claim"]) == (wire.RELEASE, (2, 22))
    script.reply(release)
    assert not script.engine.closed
    script.reply(finish)
    assert script.engine.closed


def test_a_repeated_request_never_moves_to_a_new_space_of_the_same_name(script):
    call = script.take()
    script.reconnect()
    script.reply(script.sent_one(), code="no_space")
    assert isinstance(call.error, shardline.NoSpace)


def test_frames_may_arrive_in_pieces(script):
    call = script.take()
    request = script.sent_one()
    for byte in wire.frame({"slot": request["slot"], "seq": request["seq"], "tuples": JOB}):
        assert call.reply is None
        script.engine.received(bytes([byte]))
    assert call.parse(call.reply) == ("job", 1)


def test_a_named_take_that_wins_during_a_close_is_not_reported_as_refused(script):
    take = script.take(name="w1")
    request = script.sent_one()
    script.engine.close()
    script.reply(request, tuples=JOB, count=1)
    assert take.parse(take.reply) == ("job", 1)


@pytest.mark.parametrize("is_answered_first", [False, True])
def test_jobs_that_an_abandoned_settle_brings_are_released(script, is_answered_first):
    settle = {"op": wire.SETTLE, "space": SPACE, "shard": 3, "groups": []}
    call = script.submit(Call(settle | _claims.wanted(JOB, 1, {}, None), dict))
    request = script.sent_one()
    steps = [
        lambda: script.engine.abandon(call, ignore),
        lambda: script.reply(request, tuples=JOB, count=1, claims=[(3, 9)], cluster_version=2),
    ]
    for step in reversed(steps) if is_answered_first else steps:
        step()
    release = script.sent_one()
    assert (release["op"], release["claim"]) == (wire.RELEASE, (3, 9))


@pytest.mark.parametrize("has_run", [True, False])
def test_an_out_that_was_sent_twice_asks_whether_it_ran_in_a_dropped_space(script, has_run):
    call = script.submit(operations.out("default", ("job", 1), None, 0, 0))
    script.reconnect()
    script.reply(script.sent_one(), code="no_space")
    inquiry = script.sent_one()
    assert inquiry["check"]
    if has_run:
        script.reply(inquiry, code="outcome_unknown")
        assert isinstance(call.error, shardline.OutcomeUnknown)
    else:
        script.reply(inquiry)
        assert script.sent_one()["op"] == wire.SPACE


def test_an_out_that_was_sent_twice_may_have_run_before_a_revocation(script):
    call = script.submit(operations.out("default", ("job", 1), None, 0, 0))
    script.reconnect()
    script.reply(script.sent_one(), code="unauthorized")
    assert isinstance(call.error, shardline.OutcomeUnknown)


def test_stamps_follow_a_clock_that_is_set_far_back(script):
    for clock in 10**12, 5000:
        script.reply({"slot": 0, "seq": 0}, stamp=clock)
        script.take()
        assert script.sent_one()["stamp"] == pytest.approx(clock, abs=1)


class NamedClaim:
    """A named claim with a read that the node leaves to the client, driven step by step."""

    def __init__(self, script):
        self.script = script
        self.call, self.steps = _claims.claim_with_reads(
            "default", PATTERN, 1, {}, [("param", int)], "n", None
        )
        script.submit(next(self.steps))
        self.request = script.sent_one()

    def win(self):
        self.script.reply(self.request, tuples=JOB, count=1, claims=[(3, 9)])
        return self

    def start_read(self):
        self.steps.send(self.call.collect())
        return self

    def deliver(self):
        with pytest.raises(StopIteration):
            self.steps.send(("param", 1))

    def leave(self):
        self.script.engine.abandon(self.call, ignore)
        return self

    def fail_read(self):
        with pytest.raises(shardline.OutcomeUnknown):
            self.steps.throw(shardline.Overloaded("busy"))


NOT_DELIVERED = {
    "left before the win": lambda claim: claim.leave().win(),
    "left after the win": lambda claim: claim.win().leave(),
    "read failed": lambda claim: claim.win().start_read().fail_read(),
}


@pytest.mark.parametrize("how", [*NOT_DELIVERED, "not collected yet"])
def test_a_close_keeps_a_named_claim_that_no_caller_has_got(script, how):
    NOT_DELIVERED.get(how, NamedClaim.win)(NamedClaim(script))
    script.sent()
    script.engine.close()
    assert script.sent() == []


def test_a_close_releases_a_named_claim_that_a_retry_has_got(script):
    NamedClaim(script).win().leave()
    NamedClaim(script).win().start_read().deliver()
    script.engine.close()
    assert script.sent_one()["op"] == wire.RELEASE


def run_connected(script, seconds):
    for _ in range(seconds):
        script.reconnect()
        script.run_for(1)
        if "no retry" in (script.engine.stream.broken or ""):
            return "reconnects"
    return "stays"


@pytest.mark.parametrize("how", NOT_DELIVERED)
def test_a_named_claim_that_nobody_retries_is_left_to_run_out(script, how):
    NOT_DELIVERED[how](NamedClaim(script))
    assert run_connected(script, 58) == "stays"
    assert script.engine.holdings.claims
    assert run_connected(script, 5) == "reconnects"
    assert not script.engine.holdings.claims


def test_a_named_claim_is_held_while_its_retry_reads_and_afterwards(script):
    NamedClaim(script).win().leave()
    retry = NamedClaim(script).win().start_read()
    assert run_connected(script, 70) == "stays"
    retry.deliver()
    assert run_connected(script, 70) == "stays"
    assert script.engine.holdings.claims


def test_a_long_round_trip_is_not_silence(script):
    script.engine.connected({}, True, 3.0)
    script.run_for(3)
    script.reply(script.sent(pings=True)[0])
    script.run_for(25)
    script.take()
    assert script.until_left() > 3


def test_a_slow_greeting_on_a_fast_link_delays_no_failover(script):
    script.engine.connected({}, True, 3.0)
    script.reply(script.sent(pings=True)[0])
    script.take()
    assert script.until_left() < 1


def test_a_transfer_that_stalls_now_and_then_ends_at_last(script):
    script.take()
    for _ in range(5):
        script.reconnect()
        for _ in range(600):
            script.run_for(0.1)
            script.reply({"slot": 0, "seq": 0}, receipt=True)
        script.run_for(2)
        if not script.engine.stream.broken:
            return
    pytest.fail("the client left at every stall")


def test_a_client_that_is_held_back_stays_for_as_long_as_it_hears_so(script):
    script.take()
    for _ in range(100):
        script.reply({"slot": 0, "seq": 0}, receipt=True)
        script.run_for(1.5)
        assert not script.engine.stream.broken


def test_a_node_that_is_stuck_is_left_soon_after_its_last_receipt(script):
    script.take()
    for _ in range(9):
        script.until_pinged()
        script.pong()
    script.reply({"slot": 0, "seq": 0}, receipt=True)
    assert script.until_left() < 2


def test_claims_that_do_not_fit_a_hello_are_listed_after_it(script):
    claims = {(0, secret) for secret in range(100_000)}
    script.engine.holdings.claims.update(dict.fromkeys(claims, SPACE))
    listed = claim_lists.for_hello(script.engine.holdings)
    assert len(listed) == claim_lists.MAX_LISTED
    script.engine.connected({}, True, 0, listed)
    refused, *pings = script.sent(pings=True)
    script.reply(refused, code="overloaded")
    while pings:
        for ping in pings:
            listed += ping["claims"]
            script.reply(ping)
        pings = script.sent(pings=True)
    assert set(listed) == claims


def take_named(script, name, number):
    return script.submit(operations.match("default", wire.IN, ("job", number), name))


def sent_in_a_turn(script):
    for _ in range(11):
        script.run_for(0.1)
        script.pong()
    return script.sent()


def test_as_many_takes_block_as_the_limit_says_and_hold_up_no_other_call(script):
    for _ in range(wire.MAX_SLOTS + 1):
        script.take()
    assert len(script.sent()) == wire.MAX_SLOTS
    script.submit(Call({"op": wire.OUT, "space": SPACE, "tuples": JOB}, ignore))
    assert script.sent_one()["op"] == wire.OUT


def test_takes_of_one_pattern_keep_their_order_past_the_limit(script, monkeypatch):
    monkeypatch.setattr(wire, "MAX_SLOTS", 2)
    for number in range(6):
        script.take(str(number))
    blocked = script.sent()
    for number in range(6):
        assert sent_in_a_turn(script) == []
        assert blocked[0]["name"] == str(number)
        script.reply(blocked.pop(0), tuples=JOB, count=1)
        blocked += script.sent()


@pytest.mark.parametrize("has_won", [False, True])
def test_only_takes_past_the_limit_take_turns(script, monkeypatch, has_won):
    monkeypatch.setattr(wire, "MAX_SLOTS", 1)
    monkeypatch.setattr(wire, "SPARE_SLOTS", 2)
    take_named(script, "seated", 0)
    first, second = take_named(script, "first", 2), take_named(script, "second", 1)
    assert script.sent_one()["name"] == "seated"
    (request,) = sent_in_a_turn(script)
    assert request["name"] == "first"
    assert request.pop("fresh")
    assert sent_in_a_turn(script) == [{**request, "cancel": True}]
    script.reply(request, **({"tuples": JOB, "count": 1} if has_won else {"code": "timeout"}))
    assert first.ended == has_won
    request = script.sent_one()
    assert request["name"] == "second"
    script.reply(request, tuples=JOB, count=1)
    assert second.collect() == ("job", 1)
    again = [(request["name"], "cancel" in request) for request in sent_in_a_turn(script)]
    assert again == ([] if has_won else [("first", False)])


def test_a_resent_named_take_times_out(script):
    call = script.take("a", timeout=0.1)
    assert script.sent_one()["fresh"]
    script.reconnect()
    assert "fresh" not in script.sent_one()
    script.run_for(0.2)
    script.reply(script.sent_one(), code="timeout")
    assert type(call.error) is shardline.Timeout


@pytest.mark.parametrize("code", ["disk_full", "overloaded"])
@pytest.mark.parametrize("is_resent", [False, True])
def test_a_named_take_is_refused_also_after_a_resend(script, code, is_resent):
    call = script.take("a")
    request = script.sent_one()
    if is_resent:
        script.reconnect()
    script.reply(request, code=code, message="no room")
    assert call.error.code == code
    assert "no room" in str(call.error)


def test_calls_past_the_spare_slots_wait_for_one_in_order(script):
    for number in range(20_482):
        script.submit(Call({"op": wire.OUT, "space": SPACE, "name": str(number)}, ignore))
    sent = script.sent()
    assert sorted(request["slot"] for request in sent) == list(range(20_480))
    script.reply(sent[7])
    following = script.sent_one()
    assert (following["name"], following["slot"]) == ("20480", sent[7]["slot"])
