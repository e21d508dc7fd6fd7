"""What the function of `space.work` and its `on_finish` are given."""

from __future__ import annotations

import os
from collections.abc import Callable
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any, ClassVar, NamedTuple, NoReturn, TypeVar

from .._jobs.claims import parse_claim_id
from .._jobs.results import Results
from .._requests.fields import Tuple
from .._transport import gate
from .._transport.lifecycle import Client
from .._transport.wire import Message
from .._values import new_transfer
from ..errors import Invalid, Later, ShardlineError
from .scratch import Scratch

if TYPE_CHECKING:
    from .._values.transfer import Source

_Job = TypeVar("_Job", bound="WorkJob")


class NeedsNewChild(Exception):
    """Leaves a job to the slot's next process, since earlier ones have left this one unfit."""


class InSlot:
    slot: int = 0
    """The number of this process among those of its `space.work`, from 0."""
    _scratch: ClassVar[Scratch] = Scratch()

    @property
    def scratch(self) -> Path:
        """An empty folder for this try. Its files are removed when the try ends or is stopped."""
        return self._scratch.folder()

    @property
    def has_notice(self) -> bool:
        """Whether the worker has notice that its machine is about to go. It is time to save."""
        return os.access(os.environ["SHARDLINE_NOTICE"], os.F_OK)


class WorkJob(Results, InSlot):
    """A job as the function of `space.work` gets it. It is finished when that returns."""

    tuple: Tuple
    """The job's fields."""
    reads: Tuple
    """A tuple for each pattern of `reads=`."""
    failures: int
    """How many earlier tries failed."""
    priority: int
    """The job's own."""
    space: str
    """The name of the job's space."""
    state: Any
    """What `setup=` returned in this process, or None."""
    saved_path: Path | None = None
    """A copy of the last save of the job's earlier runs, as a file or folder, or None."""
    # The worker's cluster. A child connects to it only if a job puts a value.
    _client: ClassVar[Client]
    # Runs a coroutine on the child's event loop, and returns any other value as it is.
    _resolve_coroutines: ClassVar[Callable[[object], object]]
    # Whether a signal to stop may have spoilt what the present job has made so far.
    _may_be_cut_short: ClassVar[Callable[[], bool]]
    # Whether this process must make way for a new one after the present job.
    _is_childs_last: ClassVar[bool] = False
    # The failure that the job's results report. It may run elsewhere before they are stored.
    _reported_failure = ""
    # Another job may be waiting for this one in its slot, so that failure stands at once.
    _is_awaited = False

    def __init__(
        self,
        fields: Tuple,
        reads: Tuple,
        failures: int,
        priority: int = 0,
        state: Any = None,
        claim: str = "",
        space: str = "",
    ) -> None:
        super().__init__()
        self.tuple, self.reads, self.failures, self.priority = fields, reads, failures, priority
        self.state, self._claim, self.space = state, claim, space

    def put(self, source: Source, *, timeout: float | None = None) -> str:
        """Do what `Space.put` does, for a value that appears only if this job is finished."""
        self._check_open()
        space, claim = parse_claim_id(self._claim)[:2]
        transfer = new_transfer(self._client, timeout)
        if worker := gate.Gate.of_this_process():
            worker.flush(self._claim, timeout)
        return transfer.put(space, source, claim)

    def save(self, state: Source, *, wait: bool = False) -> None:
        """Keep bytes, a file or a folder as the state from which the job's next run would start.

        It returns once the worker has a copy, or with wait, once the cluster has stored that.
        Results that were added earlier would be lost to such a run, so they make it raise Invalid.
        """
        from .._saves import through_worker

        self._check_may_save()
        hold = WorkJob._may_be_cut_short()
        through_worker.save(os.environ[gate.VARIABLE], self._claim, state, wait, hold)

    @cached_property
    def saved(self) -> bytes | None:
        """The bytes of the last save of the job's earlier runs, or None."""
        if self.saved_path is None:
            return None
        from .._saves import files

        return files.read(self.saved_path)

    @classmethod
    def _of(cls: type[_Job], message: Message, state: Any) -> _Job:
        get = message.get
        job = cls(
            message["tuple"],
            get("reads", ()),
            get("failures", 0),
            get("priority", 0),
            state,
            message["claim"],
            message["space"],
        )
        if "saved" in message:
            job.saved_path = Path(message["saved"])
        return job

    def _has_written(self) -> bool:
        return bool(self._tuples or self._updates)

    def __repr__(self) -> str:
        return f"<WorkJob {self.tuple!r}>"

    def _refuse(self, *_: object, **__: object) -> NoReturn:
        raise Invalid("space.work ends its jobs: return to finish one, or raise to fail it")

    finish = release = fail = __enter__ = __exit__ = _refuse

    def __reduce__(self) -> NoReturn:
        raise Invalid("results added to a copy of this job would be lost; pass job.tuple instead")


class Finish(NamedTuple):
    """The answer to the finish of a job of `space.work`."""

    tuple: Tuple
    results: list[Tuple]
    error: ShardlineError | None
    """None if the results were stored, OutcomeUnknown if they may be, or why they were not."""


def later_in(error: BaseException) -> Later | None:
    """Find it also in the group that `asyncio.TaskGroup` raises, if that has nothing else."""
    if isinstance(error, Later):
        return error
    if not type(error).__name__.endswith("ExceptionGroup"):
        return None
    found = [later_in(each) for each in getattr(error, "exceptions", ())]
    return found[0] if found and all(found) else None
