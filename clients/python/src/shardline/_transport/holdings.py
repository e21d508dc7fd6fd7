"""The claims that a client holds, and giving back what no caller will collect."""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from typing import Any

from .._log import warn
from . import wire
from .call import Call, ignore
from .clock import Clock
from .reasons import with_host
from .retry import WAITS
from .wire import ClaimID, Message

SPARE_SECONDS = 0.1
# How long a named claim that no caller has got is held for its retry.
RETRY_SECONDS = 60.0
_LOOK_FOR_CALLERS_EVERY = 1.0
_RELEASE_AGAIN_AFTER = 1.0

Then = Callable[[Call[None]], object]
# How to end a dropped job's claim: by FAIL, by RELEASE, or not at all.
Fate = Callable[[], int | None]


class Holdings:
    def __init__(
        self, clock: Clock, start: Callable[[Message, Then], object], reconnect: Callable[[], None]
    ) -> None:
        # The claims that every new connection must name, with the space of each.
        self.claims: dict[ClaimID, int] = {}
        # Those whose ID the program has read. Another process may end them, so a close must not.
        self.handed_on: set[ClaimID] = set()
        # The calls that have won each named claim.
        self._named: dict[ClaimID, list[Call[Any]]] = {}
        self.shortest_lease = wire.lease_seconds({})
        self._clock, self._start, self._reconnect = clock, start, reconnect

    def note(self, call: Call[Any], reply: Message) -> None:
        """Keep track of the claims that a final reply grants or ends."""
        request = call.request
        if "claim" in request:
            code = reply.get("code")
            if code in ("claim_lost", "no_space") or (
                not code and request["op"] in wire.CLAIM_ENDINGS
            ):
                self.forget(request["claim"])
            elif call.must_be_sent and call.timeout is not None:  # its caller is on the way out
                self._release_later(request["claim"], request["space"])
        elif "groups" in request:
            self._note_settled(request, reply)
        if "claims" in reply:
            reply["space"] = request["space"]
            self.shortest_lease = min(self.shortest_lease, wire.lease_seconds(request["lease"]))
            if not request["lease"].get("detached"):
                self.claims.update(dict.fromkeys(reply["claims"], request["space"]))
                if "name" not in request:
                    reply["lease"] = wire.lease_seconds(request["lease"])
                elif request["op"] == wire.CLAIM:
                    for claim in reply["claims"]:
                        self._named.setdefault(claim, []).append(call)
                    self._hold_for_retry(reply["claims"], self._clock.now)

    def _note_settled(self, request: Message, reply: Message) -> None:
        if reply.get("code") not in (None, "no_space"):
            return
        refusals = {each.get("index", 0): each["code"] for each in reply.get("refusals", ())}
        shard = request["shard"]
        for index, group in enumerate(request["groups"]):
            # A group's refusal does not say which of its claims was lost, so the rest stay held.
            secrets = group["claims"]
            if index not in refusals or (refusals[index] == "claim_lost" and len(secrets) == 1):
                for secret in secrets:
                    self.forget((shard, secret))

    def forget(self, claim: ClaimID) -> None:
        self.claims.pop(claim, None)
        self.handed_on.discard(claim)
        self._named.pop(claim, None)

    def releasable(self) -> set[ClaimID]:
        """Return the claims that a close may release.

        A named one that no caller has got is not among them. Its retry, from any process, would
        get a job that others may claim too.
        """
        awaited = {claim for claim in self._named if True not in self._deliveries(claim)}
        return self.claims.keys() - self.handed_on - awaited

    def _deliveries(self, claim: ClaimID) -> set[bool | None]:
        return {False if call.orphaned else call.delivered for call in self._named[claim]}

    def _hold_for_retry(self, claims: list[ClaimID], since: float) -> None:
        """Let named claims run out once no caller has had or awaited them for RETRY_SECONDS."""

        def look() -> None:
            left = [c for c in claims if c in self._named and True not in self._deliveries(c)]
            if any(None in self._deliveries(claim) for claim in left):
                self._hold_for_retry(left, self._clock.now)
            elif left and self._clock.now - since < RETRY_SECONDS:
                self._hold_for_retry(left, since)
            elif left:
                for claim in left:
                    self.forget(claim)
                self._reconnect()  # a node holds a claim for as long as the connection lasts

        self._clock.after(_LOOK_FOR_CALLERS_EVERY, look)

    def hand_on(self, claim: ClaimID) -> None:
        if claim in self.claims:
            self.handed_on.add(claim)

    def release(self, claim: ClaimID, space: int, then: Then = ignore) -> None:
        """Repeat a refused release, since a node holds a claim while the connection lasts."""

        def answered(call: Call[None]) -> None:
            if isinstance(call.error, WAITS):
                self._release_later(claim, space)
            then(call)

        self.forget(claim)
        self._start({"op": wire.RELEASE, "space": space, "claim": claim}, answered)

    def _release_later(self, claim: ClaimID, space: int) -> None:
        self._clock.after(_RELEASE_AGAIN_AFTER, partial(self.release, claim, space))

    def note_dropped(self, claim: ClaimID, lease: float, job: str, fate: Fate) -> None:
        """Nothing may be left to end this claim, so its fate is asked one lease later."""

        def run_out() -> None:
            ending = fate() if claim in self.claims else None
            if ending == wire.RELEASE:
                self.release(claim, self.claims[claim])
            elif ending == wire.FAIL:
                reason = "the job was dropped without being finished, failed or released"
                warn(f"{job:.200}: {reason}")
                request = {"op": wire.FAIL, "space": self.claims[claim], "claim": claim}
                self._start(request | {"error": with_host(reason)}, ignore)

        self._clock.after(lease, run_out)

    def keep_spare(self, spare: list[Message], reply: Message) -> None:
        """Offer a job that was claimed ahead, and release it unless it is collected soon."""

        def release_if_unused() -> None:
            try:
                spare.remove(reply)  # atomic: either the caller gets it or this does
            except ValueError:
                return
            self.release(reply["claims"][0], reply["space"])

        spare.append(reply)
        self._clock.after(SPARE_SECONDS, release_if_unused)

    def put_back(self, take: Call[Any], reply: Message) -> None:
        """Release an unnamed claim. A named take's answer stays with its name, for a retry."""
        request, claims = take.request, reply.get("claims", ())
        remaining = len(claims)

        def one_done(_call: object = None) -> None:
            nonlocal remaining
            remaining -= 1
            if remaining == 0:
                take.settle()

        # A spare job has a timer of its own.
        has_won = claims and (request["op"] in wire.TAKES or take.spare is None)
        if claims and "name" in request:
            take.orphaned = True
            self._hold_for_retry(claims, self._clock.now)
        if not has_won or "name" in request or "tuples" not in reply:
            take.settle()
        else:
            for claim in claims:
                self.release(claim, request["space"], one_done)
