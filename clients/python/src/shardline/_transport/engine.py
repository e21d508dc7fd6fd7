"""The client's side of the protocol, with no socket, thread or clock of its own.

A request runs once because it keeps its slot and sequence number until its final reply,
and is repeated unchanged on every new connection. A take removes one tuple because it
has one attempt at a time, replaced only by the node's next offer. No tuple is lost
because a request is never just forgotten: it is repeated with `cancel` until the node
says which side won, and a take whose caller has left is undone.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from .. import errors
from .._log import warn
from . import claim_lists, wire
from . import undo as _undo
from .call import Call, Patience, ignore
from .clock import Clock
from .holdings import Holdings, Then
from .retry import TROUBLES
from .slot_queue import SlotQueue
from .stream import Stream
from .watchdog import PongTimeout
from .wide import WideBags
from .wire import Message

# How long a close, or an interrupted caller, waits for things to be handed back.
SETTLE_SECONDS = 5.0
# The same once a wait has run out, and nothing has been answered since.
_HASTY_SETTLE_SECONDS = 0.2
# How long past its time-out a write waits to learn its outcome.
_CONFIRM_SECONDS = 1.0
_ASK_IF_DONE_AFTER = 0.05
_STAY_AT_LEAST = 1.0
_UNDO_AGAIN_AFTER = 0.5
# Nothing wakes the engine when a caller lets go of a won take's slot.
_LOOK_FOR_SLOTS_AFTER = 0.01
# An out passes over no more full shards than this, since all may be full.
_MOST_FULL_SHARDS = 8
_MAX_HINTS = 256
# Room for the keys that a request gains when it is offered a match or cancelled.
_LATER_BYTES = 128
# Stopping these half way could lose work that is already done.
_RUN_TO_THE_END = wire.CLAIM_ENDINGS | {wire.OUT}
# That these ran still matters once their space is gone, and a shard cannot tell then.
_OUTLASTING_THEIR_SPACE = {wire.OUT, wire.UPDATE, wire.MOVE}
_DROPPED_MEANWHILE = (
    "the space was dropped or emptied, and the request may have taken effect before that"
)
# Nodes refuse a stamp that is twice this far ahead, so stamps follow a clock that is set back more.
_STAMP_LEAD_MILLIS = 12 * 3600 * 1000
_CANCELLABLE = wire.TAKES | (wire.READS - {wire.SPACE}) | {wire.UPDATE, wire.REQUEUE, wire.MOVE}


class Engine:
    # The present connection's.
    _claim_lists: claim_lists.ClaimLists

    def __init__(self, client_id: int, clock: Clock) -> None:
        self.client_id = client_id
        self.clock = clock
        self.stream: Stream | None = None
        # It says whether the next connection will have a new token.
        self.replaces_token: Callable[[], bool] = lambda: False
        # It is told when a call fails or waits by the cluster's fault, before the caller is.
        self.meet_trouble: Callable[[object], None] = ignore
        self.troubled_at = -math.inf
        # It says when a node that did not take the client last showed that it is only busy.
        self.busy_at: Callable[[], float] = lambda: -math.inf
        self.holdings = Holdings(clock, self._start_own, self._reconnect)
        self.closing = False
        self._is_stopped = False
        # While it is set, no new request is sent.
        self.is_paused = False
        # Whether a name stands for one space for good, so that calls fail once that is emptied.
        self.pins_spaces = False
        self.settle_seconds = SETTLE_SECONDS
        # What nodes know this client as, which depends on its token.
        self._known_as = client_id
        self.connections = 0
        # The highest that any node has told this client.
        self.cluster_version = 0
        # What nodes have said of other nodes, for the owner to act on.
        self.advice: list[Message] = []
        self._close_by = math.inf
        self.trouble = "no node has answered yet"
        self._can_move = False
        self._pong_timeout = PongTimeout(clock)
        self._stamp_at_zero = 0.0
        self._last_stamp = 0
        self._calls: dict[Call[Any], None] = {}  # all that have not ended, oldest first
        self._next_deadline = math.inf
        self._queue = SlotQueue(clock, self._pong_timeout, self._send, self._free_slot)
        self._slots: dict[int, Call[Any]] = {}
        self._free_slots: list[int] = []
        self._won = _undo.WonTakes()
        # The space of each slot's last answer, if that is large and its shard still keeps it.
        self._large_answers: dict[int, int] = {}
        self._seq = 0
        self._space_ids: dict[str, int] = {}
        self._resolving: set[str] = set()
        self._hints: dict[tuple[object, ...], tuple[object, float]] = {}
        self._wide = WideBags()

    # What callers ask for.

    def submit(self, call: Call[Any]) -> None:
        if self.closing:
            call.ended = True
            self._tell(call, errors.Closed("the client is closed"))
        else:
            self._start(call)
            if call.until_done and call.asks_at_once:
                self._ask_if_done(call)
            elif call.until_done:
                self.clock.after(_ASK_IF_DONE_AFTER, partial(self._ask_if_done, call))

    def abandon(self, call: Call[Any], on_settled: Callable[[], object]) -> None:
        """Stop a call whose caller has left, and say when nothing is left to put back."""
        if call.on_settled is not None:  # a second put-back would double the tuple
            on_settled()
            return
        call.on_settled = on_settled
        if call in self._calls:
            call.orphaned = True
            if self._can_undo(call):
                self._undo_undecided(call, "the caller has left")
            elif (op := call.request["op"]) not in _RUN_TO_THE_END or (
                op == wire.OUT and not call.sent
            ):
                self._cancel(call)
        elif call.reply is not None and not call.discards:
            self._put_back(call, call.reply)
        else:
            call.settle()

    def release(self, claim: wire.ClaimID, on_settled: Callable[[], object]) -> None:
        """Hand back a claim, unless it has ended or a request is about to end it."""
        if claim in self.holdings.claims and claim not in self._being_ended():
            self.holdings.release(claim, self.holdings.claims[claim], lambda _: on_settled())
        else:
            on_settled()

    def repeat(self, request: Message, every: float, is_over: Callable[[], bool]) -> None:
        """Make a request after so many seconds, and again that long after each answer."""

        def make() -> None:
            if not (self.closing or is_over()):
                self._start_own(dict(request), lambda _: self.repeat(request, every, is_over))

        self.clock.after(every, make)

    def note_vain_wait(self) -> None:
        """Any thread may call this, so that the waits of one shutdown do not add up."""
        self.settle_seconds = _HASTY_SETTLE_SECONDS

    def _being_ended(self) -> set[wire.ClaimID]:
        endings = [call for call in self._calls if call.request["op"] in wire.CLAIM_ENDINGS]
        return {claim for call in endings for claim in wire.named_claims(call.request)}

    def close(self) -> None:
        """Let writes end, cancel the rest, and hand back the claims that were not handed on."""
        if self.closing:
            return
        self.closing = True
        self._close_by = self.clock.now + self.settle_seconds
        ending = self._being_ended()
        for call in list(self._calls):
            op = call.request["op"]
            if op not in (*wire.CLAIM_ENDINGS, wire.OUT, wire.SPACE) and not call.ended:
                call.if_cancelled = errors.Closed("the client was closed")
                self._cancel(call)
                if self._can_undo(call):
                    self._set_deadline(call, _CONFIRM_SECONDS)
        for take in self._won.takes():
            if take.reply is not None and take.win_prize():
                self._put_back(take, take.reply)
        for claim in self.holdings.releasable() - ending:
            self.holdings.release(claim, self.holdings.claims[claim])
        self._acknowledge_large_answers()

    def _acknowledge_large_answers(self) -> None:
        """Give their slots one more request. Otherwise the shards keep the tuples for a day."""
        if self.stream is None:
            return
        self._won.move_unused(self._free_slots)
        for slot in self._large_answers.keys() & set(self._free_slots):
            self._free_slots.remove(slot)
            self._free_slots.append(slot)  # The next request takes the last.
            receipt = {"op": wire.ACKNOWLEDGE, "space": self._large_answers[slot]}
            self._start_own(receipt, ignore)

    @property
    def has_calls(self) -> bool:
        return bool(self._calls)

    def open_calls(self) -> list[Call[Any]]:
        return list(self._calls)

    @property
    def closed(self) -> bool:
        if not self.closing:
            return False
        busy = any(call.request["op"] not in wire.READS for call in self._calls)
        return not busy or self.clock.now >= self._close_by

    def stop(self, ending: errors.ShardlineError) -> None:
        """End every call for good."""
        self.closing = self._is_stopped = True
        self.disconnected(str(ending))
        self.fail_all(ending)

    def fail_all(self, error: errors.ShardlineError) -> None:
        """End every call, because no node will answer. Undos go on until the close, in case."""
        for call in list(self._calls):
            if self._can_undo(call):
                self._undo_undecided(call, f"the request got no answer: {error}")
        for call in list(self._calls):
            if call.ended or (call.request["op"] == wire.UNDO and not self.closing):
                continue
            if call.sent and call.request["op"] not in wire.READS:
                self._end(call, errors.OutcomeUnknown(f"the request got no answer: {error}"))
            else:
                self._end(call, errors.from_code(error.code, str(error)))

    # What the connection reports.

    def connected(
        self,
        welcome: Message,
        can_move: bool,
        greeting_seconds: float = 0,
        in_hello: Sequence[wire.ClaimID] = (),
    ) -> None:
        self.stream = Stream(self.clock, self._pong_timeout, greeting_seconds)
        self._claim_lists = claim_lists.ClaimLists(self.clock, self.stream, self.holdings, in_hello)
        self._can_move = can_move
        self.connections += 1
        self._known_as = welcome.get("client", self.client_id)
        self._note_cluster(welcome)
        for call in self._slots.values():
            call.resent = True
            self._send(call)
        self._send_unsent()

    def allow_moves(self) -> None:
        self._can_move = True

    def disconnected(self, trouble: str) -> None:
        self.stream = None
        self.trouble = trouble
        self._hints.clear()

    def received(self, data: bytes) -> None:
        assert self.stream is not None
        for reply in self.stream.feed(data):
            self._note_cluster(reply)
            if "addrs" in reply:
                self.advice.append(reply)
            call = self._slots.get(reply.get("slot", 0))
            if call is None or call.request["seq"] != reply.get("seq"):
                if reply.get("slot") == claim_lists.SLOT and not reply.get("seq"):
                    self._claim_lists.hear(reply)
                continue
            if "offer" in reply:
                if "cancel" not in call.request:
                    call.request["attempt"], call.request["stamp"] = reply["offer"], self._stamp()
                    self._send(call)
            elif reply.get("again"):
                self._send(call)
            elif reply.get("move"):
                self.meet_trouble("the node is cut off from the cluster")
                stay = self.stream.opened_at + _STAY_AT_LEAST - self.clock.now
                self.clock.after(stay, partial(self._move, self.stream, call, reply))
            else:
                if "notes" in reply:
                    reply["stamp_at_zero"] = self._stamp_at_zero
                self._answered(call, reply)

    def tick(self) -> float:
        """Do what is due, and return how many seconds may pass before the next tick."""
        self.clock.fire()
        if self.clock.now >= self._next_deadline:
            for call in [call for call in self._calls if call.deadline <= self.clock.now]:
                self._expire(call)
            self._next_deadline = min((call.deadline for call in self._calls), default=math.inf)
        self._send_unsent()
        due = min(self._next_deadline, self._close_by)
        if self.stream is not None:
            if self._queue and self._won:
                due = min(due, self.clock.now + _LOOK_FOR_SLOTS_AFTER)
            due = min(due, self.stream.check(bool(self._slots), bool(self.holdings.claims)))
        return self.clock.sleep_until(due)

    def _move(self, stream: Stream, call: Call[Any], move: wire.Message) -> None:
        if self._can_move and not call.ended:
            stream.broken = "the node is cut off from the cluster"
            stream.toward = move.get("toward", [])
            stream.try_first = bool(stream.toward and move.get("try_first"))

    def _reconnect(self) -> None:
        if self.stream is not None:
            self.stream.broken = "reconnecting without the claims that no retry has come for"

    # From a new call to the wire.

    def _start(self, call: Call[Any]) -> None:
        self._calls[call], call.started_at = None, self.clock.now
        if call.timeout is not None:
            self._set_deadline(call, call.timeout)
        self._route(call)

    def _start_own(self, request: Message, then: Then) -> None:
        call = Call(request, ignore)
        call.notify = partial(then, call)
        self._start(call)

    def _route(self, call: Call[Any]) -> None:
        name = call.space
        if name is None or name in self._space_ids:
            if name is not None:
                call.request["space"], call.cached_space = self._space_ids[name], True
            self._queue.add(call)
            self._send_unsent()
        else:
            # The answer to a lookup that began before this call is as old as a cached one.
            call.cached_space = name in self._resolving
            self._resolve(name)

    def _resolve(self, name: str) -> None:
        if name not in self._resolving:
            self._resolving.add(name)
            self._start_own({"op": wire.SPACE, "name": name}, self._resolved)

    def _resolved(self, lookup: Call[None]) -> None:
        name = lookup.request["name"]
        if lookup.reply is not None:
            self._space_ids[name] = lookup.reply["space"]
        self._resolving.remove(name)
        for call in list(self._calls):
            if call.ended or call.space != name or "space" in call.request:
                continue
            if lookup.error is None:
                call.request["space"] = self._space_ids[name]
                self._queue.add(call)
            elif call.cached_space and lookup.error.code == "no_space":
                call.cached_space = False
                self._resolve(name)
            else:
                self._end(call, errors.from_code(lookup.error.code, str(lookup.error)))

    def _send_unsent(self) -> None:
        if self.is_paused:
            return
        self._won.move_unused(self._free_slots)
        while self.stream is not None and (call := self._queue.pop(self._slots_in_use)):
            request = call.request
            if request["op"] == wire.PING and call.space is not None:
                # A greeting: reaching this point is its answer.
                self._end(call, {})
                continue
            slot = self._free_slots.pop() if self._free_slots else self._slots_in_use
            self._slots[slot] = call
            self._large_answers.pop(slot, None)
            self._seq += 1
            request["slot"], request["seq"], request["stamp"] = slot, self._seq, self._stamp()
            if self._hints and request["op"] in wire.TAKES and "name" not in request:
                hint, expiry = self._hints.pop(_hint_key(request), (None, 0.0))
                if hint is not None and request["op"] == wire.CLAIM:  # the node judges its age
                    request["attempt"], request["fresh"] = hint, True
                elif self.clock.real < expiry:
                    request["attempt"] = hint
            self._wide.prepare(request, self.clock.real)
            if _is_named_take(request):
                request["fresh"] = True
            call.sent = True
            self._send_first(call, self.stream)
            request.pop("fresh", None)

    def _send_first(self, call: Call[Any], stream: Stream) -> None:
        """Refuse a request that no node would read, since it would be sent again for ever."""
        frame = wire.frame(call.request)
        if (size := len(frame) + _LATER_BYTES) <= wire.MAX_FRAME_BYTES:
            stream.send(call.request, frame)
        else:
            message = f"a frame of {size} bytes is over the limit of {wire.MAX_FRAME_BYTES}"
            self._end(call, errors.TooLarge(message))

    @property
    def _slots_in_use(self) -> int:
        return len(self._slots) + len(self._won)

    def _send(self, call: Call[Any]) -> None:
        if self.stream is not None:
            self.stream.send(call.request, wire.frame(call.request))

    def _note_cluster(self, message: Message) -> None:
        if "stamp" in message:
            self._stamp_at_zero = message["stamp"] - self.clock.real * 1000
            if self._last_stamp > message["stamp"] + _STAMP_LEAD_MILLIS:
                self._last_stamp = message["stamp"]
        if "cluster_version" in message:
            self.cluster_version = max(self.cluster_version, message["cluster_version"])

    def _stamp(self) -> int:
        self._last_stamp = max(self._last_stamp, int(self._stamp_at_zero + self.clock.real * 1000))
        return self._last_stamp

    # From a final reply to the caller.

    def _answered(self, call: Call[Any], reply: Message) -> None:
        request, code = call.request, reply.get("code")
        if code == "unauthorized" and self.replaces_token():
            # The node will hang up. The next connection repeats the request, and learns its fate.
            call.was_revoked = True
            return
        # The reply that tells of a revocation can be lost with its connection.
        may_be_revoked = call.was_revoked or call.resent
        if code == "timeout" and may_be_revoked and not (call.given_up or "cancel" in request):
            call.was_revoked = call.resent = False
            self._start_anew(call)
            return
        if request["op"] == wire.UNDO and code == "overloaded":
            self.clock.after(_UNDO_AGAIN_AFTER, partial(self._send_again, call))
            return
        if "check" in request and request["op"] in _OUTLASTING_THEIR_SPACE:
            self._end_inquiry(call, may_have_run=code is not None)
            return
        if code == "timeout" and call.yields_slot and not call.given_up:
            self._queue.make_way(call)
            return
        self.holdings.note(call, reply)
        if "claims" in reply:
            self._claim_lists.check_if_due()
        if _undo.needs_receipt(request, reply):
            self._large_answers[request["slot"]] = request["space"]
        self.settle_seconds = SETTLE_SECONDS
        self._wide.hear(request, reply)
        if "hint" in reply and "pattern" in request:
            if len(self._hints) >= _MAX_HINTS:
                self._hints.clear()
            self._hints[_hint_key(request)] = reply["hint"], self.clock.real + wire.HINT_SECONDS

        if "elsewhere" in reply and not call.given_up and call.refusals < _MOST_FULL_SHARDS:
            call.refusals += 1
            self._start_anew(call)
            return
        if code == "no_space" and call.space is not None and not self.pins_spaces:
            if self._space_ids.get(call.space) == request["space"]:
                del self._space_ids[call.space]
            # The name may now stand for a new space, and nothing can have run in the old one.
            # Only a watch's cursor says which space it is from.
            is_bound = "cursor" in request and request["op"] != wire.WATCH
            if call.cached_space and not (call.resent or call.given_up or is_bound):
                del request["space"]
                self._start_anew(call)
                return
        if code == "outcome_unknown" and self._can_undo(call):
            self._undo_undecided(call, reply.get("message", ""))
        elif code == "no_space" and call.resent and request["op"] in _OUTLASTING_THEIR_SPACE:
            self._inquire(call)
        elif code == "unauthorized" and call.resent and request["op"] in _RUN_TO_THE_END:
            message = "the token was revoked, and the request may have taken effect before that"
            self._end(call, errors.OutcomeUnknown(message))
        elif code is None:
            self._end(call, reply)
        elif reply.get("taken_back"):
            lost = errors.ClaimLost(reply["message"])
            lost.taken_back = True
            self._end(call, lost)
        elif code == "timeout" and call.if_cancelled is not None:
            self._end(call, call.if_cancelled)
        else:
            call.is_refused = True
            error = errors.from_code(code, reply.get("message", ""))
            if isinstance(error, errors.Timeout):
                error.paused = reply.get("paused", False)
            self._end(call, error)

    def _inquire(self, call: Call[Any]) -> None:
        """Asks whether a copy on an earlier connection ran before its space was dropped."""
        call.request["check"] = True
        self._send(call)

    def _end_inquiry(self, call: Call[Any], *, may_have_run: bool) -> None:
        if may_have_run:
            self._end(call, errors.OutcomeUnknown(_DROPPED_MEANWHILE))
        else:
            del call.request["check"]
            call.resent = False
            self._answered(call, {"code": "no_space", "message": "the space was dropped"})

    def _end(self, call: Call[Any], outcome: Message | errors.ShardlineError) -> None:
        call.ended = True
        del self._calls[call]
        self._queue.remove(call)
        if isinstance(outcome, dict) and "tuples" in outcome:
            self._keep_slot_of_take(call)
        self._free_slot(call)
        if call.companion is not None and not call.companion.ended:
            self._cancel(call.companion)
        if isinstance(outcome, errors.ShardlineError):
            self._tell(call, outcome)
        elif _can_put_back(call.request) and (call.orphaned or self.closing) and not call.discards:
            self._tell(call, errors.Closed("the client was closed"))
            self._put_back(call, outcome)
            return
        else:
            if (self.closing or call.orphaned) and call.request["op"] in wire.CLAIM_ENDINGS:
                for claim in outcome.get("claims", ()):
                    self.holdings.release(claim, outcome["space"])
            elif call.spare is not None and "claims" in outcome:
                self.holdings.keep_spare(call.spare, outcome)
            self._tell(call, outcome)
        call.settle()

    def _tell(self, call: Call[Any], outcome: Message | errors.ShardlineError) -> None:
        if call.reply is None and call.error is None:
            if isinstance(outcome, errors.ShardlineError):
                if isinstance(outcome, TROUBLES) and outcome._doubtful_at is None:
                    self.meet_trouble(outcome)
                call.error = outcome
            else:
                call.reply = outcome
            call.notify()

    def _free_slot(self, call: Call[Any]) -> None:
        if call.sent:
            call.sent = False
            del self._slots[call.request["slot"]]
            self._free_slots.append(call.request["slot"])

    # Takes whose tuples will not reach their callers.

    def _keep_slot_of_take(self, call: Call[Any]) -> None:
        if _undo.returns_tuples(call):
            call.sent, call.prize = False, [True]
            del self._slots[call.request["slot"]]
            self._won.add(call)

    def _send_in_slot(self, undo: Call[None]) -> None:
        undo.sent = True
        self._seq += 1  # so that the slot's next request has a higher one than the undo
        self._calls[undo], self._slots[undo.request["slot"]] = None, undo
        self._send(undo)
        if self._is_stopped:
            self._end(undo, errors.Closed("the client was closed"))

    def _can_undo(self, call: Call[Any]) -> bool:
        """Whether call is an undecided take that an undo can end."""
        return call.sent and _undo.returns_tuples(call)

    def _undo_undecided(self, take: Call[Any], why: str) -> None:
        take.sent = False
        undo = self._start_undo(take)
        self._end(take, errors.OutcomeUnknown(f"{why}; {_undo.advice(self._known_as, undo)}"))

    def _put_back(self, take: Call[Any], reply: Message) -> None:
        if take.prize is None:
            self.holdings.put_back(take, reply)
        elif not self._won.remove(take):  # a close has done it
            take.settle()
        else:
            self._start_undo(take)

    def _start_undo(self, take: Call[Any]) -> Message:
        """Give a take's slot to its undo, and return that request."""
        undo = Call(_undo.undo_of(take.request), ignore)
        undo.notify = partial(self._warn_unless_undone, undo)
        undo.on_settled, take.on_settled = take.on_settled, ignore
        self._send_in_slot(undo)
        return undo.request

    def _start_anew(self, call: Call[Any]) -> None:
        """Make a new request of one that is known to have changed nothing."""
        self._free_slot(call)
        self._queue.remove(call)
        if call.yields_slot:
            call.yields_slot = False
            del call.request["cancel"]
        call.request.pop("attempt", None)
        self._route(call)

    def _send_again(self, call: Call[Any]) -> None:
        if not call.ended:
            self._send(call)

    def _warn_unless_undone(self, undo: Call[None]) -> None:
        if undo.error is not None and not isinstance(undo.error, errors.NoSpace):
            advice = _undo.advice(self._known_as, undo.request)
            warn(f"a take was given up and may not be undone yet: {undo.error}; {advice}")

    # Time-outs and cancellation.

    def _set_deadline(self, call: Call[Any], delay: float) -> None:
        call.deadline = self.clock.now + delay
        self._next_deadline = min(self._next_deadline, call.deadline)

    def _expire(self, call: Call[Any]) -> None:
        if call.ended:
            return
        call.deadline = math.inf
        if isinstance(call.timeout, Patience) and not call.given_up:
            # A node that has taken the client sends it away if it cannot serve.
            is_served = self.stream is not None and self.troubled_at < self.clock.now - call.timeout
            left = call.timeout - (0 if is_served else self.clock.now - self.busy_at())
            if left > 0:
                self._set_deadline(call, left)
                return
        if not call.given_up and not call.must_be_sent:
            self._cancel(call)
            return
        message = "timed out, and the request may or may not have taken effect"
        if self._can_undo(call):
            self._undo_undecided(call, message)
            return
        # The request keeps its slot and is still repeated, so a late win is put back.
        call.orphaned = True
        self._tell(call, errors.OutcomeUnknown(message))

    def _cancel(self, call: Call[Any]) -> None:
        if call.given_up:
            return
        call.given_up = True
        if call.sent and (call.request["op"] in _CANCELLABLE or _changes_setting(call.request)):
            call.request["cancel"] = True
            self._send(call)
        if call.sent and _changes_setting(call.request):  # An older node would run a repeat.
            unknown = errors.OutcomeUnknown("timed out, and the setting may have changed")
            unknown._doubtful_at = ()
            self._end(call, unknown)
        elif call.sent and call.request["op"] not in wire.READS:
            if call.timeout is not None:
                self._set_deadline(call, _CONFIRM_SECONDS)
        elif call.if_cancelled is not None:
            self._end(call, call.if_cancelled)
        elif self.stream is None and not call.sent:
            self._end(call, errors.Unavailable(f"no node could be reached: {self.trouble}"))
        else:
            self._end(call, errors.Timeout("timed out; nothing changed"))

    def _ask_if_done(self, claim: Call[Any]) -> None:
        if claim.ended or claim.given_up:
            return

        def answered() -> None:
            if not claim.ended and not wait.given_up:
                claim.if_cancelled, claim.troubled_at = wait.error or {}, self.troubled_at
                self._cancel(claim)

        wait = Call(dict(claim.until_done or {}), ignore)
        wait.space, wait.notify = claim.space, answered
        claim.companion = wait
        self._start(wait)


def _is_named_take(request: Message) -> bool:
    op = request["op"]
    return "name" in request and (op in wire.TAKES or op in (wire.REQUEUE, wire.MOVE))


def _changes_setting(request: Message) -> bool:
    """Whether request would undo later choices if a node that is cut off went on trying it."""
    if request["op"] == wire.ADMIN:
        return request["name"] in ("bag.pause", "bag.unpause", "space.set")
    return bool(request["op"] == wire.SET_BAG)


def _can_put_back(request: Message) -> bool:
    """A named take's answer stays with its name, so it must not be reported as refused."""
    return request["op"] in wire.TAKES and "name" not in request


def _hint_key(request: Message) -> tuple[object, ...]:
    return request["space"], request.get("area"), request["pattern"]
