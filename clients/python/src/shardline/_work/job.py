"""What the function of `space.work` and its `on_finish` are given."""

from __future__ import annotations

from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Any, ClassVar, NamedTuple, NoReturn, TypeVar

from .._jobs.claims import parse_claim_id
from .._jobs.results import Results
from .._requests.fields import Tuple
from .._transport.lifecycle import Client
from .._transport.wire import Message
from .._values import new_transfer
from ..errors import Invalid, ShardlineError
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
    # The worker's cluster. A child connects to it only if a job puts a value.
    _client: ClassVar[Client]
    # Runs a coroutine on the child's event loop, and returns any other value as it is.
    _resolve_coroutines: ClassVar[Callable[[object], object]]
    # Whether this process must make way for a new one after the present job.
    _is_childs_last: ClassVar[bool] = False
    # The failure that the job's results report. It may run elsewhere before they are stored.
    _reported_failure = ""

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
        return new_transfer(self._client, timeout).put(space, source, claim)

    @classmethod
    def _of(cls: type[_Job], message: Message, state: Any) -> _Job:
        get = message.get
        return cls(
            message["tuple"],
            get("reads", ()),
            get("failures", 0),
            get("priority", 0),
            state,
            message["claim"],
            message["space"],
        )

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
