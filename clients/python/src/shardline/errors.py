"""One exception for each error code that the server, Go and HTTP use."""

from __future__ import annotations

USE_PUT = "store large data with put, and write the reference that it returns"


class ShardlineError(Exception):
    """The base of every error here. `code` is the same in every language."""

    code = "error"
    # It is set if the error may be its caller's doing: to the addresses of a client that has never
    # been answered, or to none for a request that was given up with no wait for its outcome.
    _doubtful_at: tuple[str, ...] | None = None


class Refused(ShardlineError):
    """The request was turned down and changed nothing."""


class Invalid(Refused, ValueError):
    """A tuple, pattern or argument is malformed."""

    code = "invalid"


class InvalidField(Invalid, TypeError):
    """A value cannot be a field. The message names its position and type."""


class TooLarge(Refused, ValueError):
    """The request is past a limit."""

    code = "too_large"


class NoSpace(Refused):
    """There is no such space, or it was dropped or emptied meanwhile."""

    code = "no_space"


class NoValue(Refused, LookupError):
    """The reference names no stored value."""

    code = "no_value"


class Exists(Refused):
    """The space exists with other keys."""

    code = "exists"


class Conflict(Refused):
    """A setting's version has passed. The library then tries again, so callers never see this."""

    code = "conflict"


class WrongTag(Refused):
    """The bag gives its jobs only to workers with another tag."""

    code = "wrong_tag"


class IDMismatch(Refused):
    """The request ID was used before with other arguments."""

    code = "id_mismatch"


class ClaimLost(Refused):
    """The claim ran out or has already ended, so this call wrote nothing."""

    code = "claim_lost"
    taken_back = False
    """Whether the cluster knows that someone took the job back."""


class ScanLost(Refused):
    """A scan or watch cannot go on without missing or repeating tuples. Start it again."""

    code = "scan_lost"


class Overflow(Refused):
    """An add would leave the 64-bit range."""

    code = "overflow"


class DiskFull(Refused):
    """Writes are refused until disk space is freed, or until the space is below its quota."""

    code = "disk_full"


class Overloaded(Refused):
    """A queue in the node is full. Try again later."""

    code = "overloaded"


class Unauthorized(Refused):
    """The token is missing, unknown or revoked."""

    code = "unauthorized"


class Forbidden(Refused):
    """The token does not allow this."""

    code = "forbidden"


class VersionMismatch(Refused):
    """The client and the node speak different protocols."""

    code = "version"


class Closed(Refused):
    """The client was closed."""

    code = "closed"


class Timeout(ShardlineError, TimeoutError):
    """The time ran out, and nothing changed."""

    code = "timeout"
    paused = False
    """Whether a claim timed out while a bag that it could have used was paused."""


class Unavailable(ShardlineError, ConnectionError):
    """No node could be reached, and nothing was sent."""

    code = "unavailable"


class OutcomeUnknown(ShardlineError):
    """The request may have taken effect, in whole or in part."""

    code = "outcome_unknown"


class Crashed(ShardlineError):
    """A future's call has ended its process, or has lost its worker, in each of its tries."""

    code = "crashed"


class Later(Exception):
    """Raise this in a job to have it run again after so many seconds, at no cost of a try."""

    def __init__(self, seconds: float = 10) -> None:
        try:
            self.seconds = float(seconds)  # The header Retry-After is text.
        except (TypeError, ValueError):
            self.seconds = -1
        if not self.seconds >= 0:
            raise Invalid(f"Later takes a number of seconds from 0 up, not {seconds!r}")
        super().__init__(self.seconds)

    def __str__(self) -> str:
        return f"the job asked to run again in {self.seconds:g} s"

    @property
    def _millis(self) -> int:
        return round(min(max(self.seconds, 0.1), 366 * 86400) * 1000)


class LoopError(ShardlineError):
    """A loop or a wait ended although not every job is done. No node sends these."""


class Parked(LoopError):
    """The campaign is over, but some of its jobs are parked. `allow_parked=True` accepts that."""

    code = "parked"


class WorkerFailing(LoopError):
    """This worker fails job after job, so it stopped before using up their tries."""

    code = "worker_failing"


class JobsLeft(LoopError):
    """Jobs are waiting that differ from the pattern only by int against float."""

    code = "jobs_left"


class NoJobs(LoopError):
    """The pattern has never had a job, and none came in time."""

    code = "no_jobs"


class PastUnknown(NoJobs):
    """No job is left, and the cluster cannot tell whether there was one."""

    code = "past_unknown"


class Unreachable(LoopError):
    """No node has answered for a loop's `unreachable_limit`."""

    code = "unreachable"


class Unfinished(LoopError):
    """`idle_timeout` or `stop_event` ended a loop that was to run until done."""

    code = "unfinished"


_BY_CODE: dict[str, type[ShardlineError]] = {
    kind.code: kind for kind in (*ShardlineError.__subclasses__(), *Refused.__subclasses__())
} | {Unreachable.code: Unreachable}


def from_code(code: str, message: str) -> ShardlineError:
    """Return the exception for a node's error, even one that is newer than this client."""
    error = _BY_CODE.get(code, ShardlineError)(message)
    error.code = code
    return error
