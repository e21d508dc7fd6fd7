"""Ends a supervisor's failed jobs as the judge decides."""

from __future__ import annotations

from collections.abc import Callable, Coroutine

from .._jobs import blame
from .._jobs.health import Doubt, Slots, Verdict
from .._jobs.judge import Judge
from .._transport import wire
from ..errors import WorkerFailing
from .finisher import Finisher
from .held import Held
from .late_stops import SIGNAL_SKEW
from .tasks import Tasks

_TROUBLE_PAUSE_SECONDS = 1.0


class Failures:
    def __init__(
        self,
        judge: Judge,
        slots: Slots,
        finisher: Finisher,
        tasks: Tasks,
        stand_aside: Callable[[], None],
        warn: Callable[[Held, str], None],
    ) -> None:
        # How many children may have no job now, because of a failure.
        self.resting = 0
        self._slots, self._broken_slot = slots, ""
        self._judge, self._finisher, self._tasks = judge, finisher, tasks
        self._stand_aside, self._warn = stand_aside, warn

    @property
    def must_stop(self) -> bool:
        return self._judge.must_stop or bool(self._broken_slot)

    def failing(self) -> WorkerFailing:
        return WorkerFailing(self._broken_slot) if self._broken_slot else self._judge.failing()

    def note_success(self, job: Held) -> None:
        self._judge.note_finish(job.claimed, job.turn_at, job.seconds)
        if self._slots.streaks:
            self._slots.note_success(job.seat, job.seconds, job.claimed.identity)

    def fail(self, job: Held, reason: str) -> None:
        self._warn(job, f"failed: {reason}")
        failure = self._judge.describe(job.claimed, job.turn_at, job.seconds, reason)
        against_slot = self._slots.note_failure(
            job.seat, job.seconds, failure.job, failure.is_urgent
        )
        if against_slot is not None:
            verdict, pause = against_slot
            if verdict is Verdict.STOP:
                self._broken_slot = (
                    "one of this worker's processes fails jobs that the others can do, so its "
                    f"device may be broken; the last failure was {reason}"
                )
            self._rest()
            self._judge.note_failure_of_slot(failure)
            self._tasks.spawn(self._pass_over(job, pause, self._slots.streaks[job.seat].id))
            return
        doubt = self._judge.note_failure(failure)
        if doubt is None:
            self._tasks.spawn(self._charge(job, reason))
        else:
            self._rest()
            self._tasks.spawn(self._weigh(job, reason, doubt))

    async def fail_unless_stopping(self, job: Held, reason: str, within: float) -> None:
        if await self._tasks.sleep(within):
            self.fail(job, reason)
        else:
            self._finisher.hand_back([job])

    def excuse(self, job: Held, reason: str) -> None:
        """End a job that failed because of the cluster's own trouble."""
        self._warn(job, f"goes back at no cost: {reason}")
        self._rest()
        self._tasks.spawn(self._release(job, _TROUBLE_PAUSE_SECONDS))

    def _rest(self) -> None:
        self.resting += 1
        self._stand_aside()

    async def _weigh(self, job: Held, reason: str, doubt: Doubt) -> None:
        finisher = self._finisher
        steps = self._judge.weigh(doubt, lambda: len(finisher.held) + finisher.asked)
        verdict, pause = await self._tasks.drive(steps)
        if verdict is Verdict.CHARGE:
            self.resting -= 1
            self._tasks.spawn(self._charge(job, reason))
        else:
            await self._pass_over(job, pause)

    async def _charge(self, job: Held, reason: str) -> None:
        if job.had_program and not await self._tasks.sleep(SIGNAL_SKEW):
            self._finisher.hand_back([job])
            return
        delay = self._judge.back_off_millis(job.claimed)
        await self._finisher.end(job, wire.FAIL, error=blame.clip(reason), delay_ms=delay)

    def _pass_over(
        self, job: Held, pause: float, slot_streak: int = 0
    ) -> Coroutine[None, None, None]:
        streak = self._judge.pass_over(job.claimed, slot_streak)
        return self._release(
            job, pause, streak=streak, delay_ms=self._judge.aside_millis(job.claimed)
        )

    async def _release(self, job: Held, pause: float, **keys: int) -> None:
        await self._finisher.end(job, wire.RELEASE, **keys)
        self._tasks.wake()
        await self._tasks.sleep(pause)
        self.resting -= 1
