"""The constants and framing of docs/internals/protocol.md."""

from __future__ import annotations

import threading
from typing import Any

import msgpack

Message = dict[str, Any]
ClaimID = tuple[int, int]

VERSION = 1
OLDEST_CLUSTER_VERSION = 5
PREAMBLE = b"\x00SLC"
HEADER_BYTES = 4

(
    PING,
    SPACE,
    OUT,
    IN,
    INP,
    RD,
    RDP,
    UPDATE,
    CLAIM,
    FINISH,
    RELEASE,
    FAIL,
    RENEW,
    COUNT,
    SCAN,
    WAIT,
    REQUEUE,
    ADMIN,
    ACKNOWLEDGE,
    SETTLE,
    TOP,
    MOVE,
    HELD,
    UNDO,
    BAG,
    SET_BAG,
    BEGIN_PUT,
    PUT_PIECE,
    SEAL_PUT,
    GET_PIECE,
    VALUES,
    DELETE_VALUE,
    WATCH,
) = range(1, 34)
LINK_STAGE, GET_STATE, ASK_TURN = 35, 36, 37
ADD, KEEP_MAX, KEEP_MIN, SWAP, SET = range(1, 6)
WAITING, PARKED, LOADING, DELAYED = range(4)
END_FINISH, END_RELEASE, END_RETURN, END_FAIL = range(1, 5)
END_TAKE_BACK = 6

# The delay of a group's last job.
UNTIL_GROUP_ENDS = 2**53 - 1

TAKES = frozenset({IN, INP, CLAIM})
CLAIM_ENDINGS = frozenset({FINISH, RELEASE, FAIL, SETTLE})
READS = frozenset(
    {SPACE, RD, RDP, COUNT, SCAN, TOP, WAIT, HELD, BAG, GET_PIECE, VALUES, WATCH, LINK_STAGE}
    | {GET_STATE, ASK_TURN}
)

MAX_FIELDS = 64
MAX_TUPLE_BYTES = 1 << 20
MAX_REQUEST_BYTES = 4 << 20
MAX_REQUEST_TUPLES = 1 << 18
# No tuple is under two bytes, so this many bytes of tuples are within all three limits.
SAFE_BYTES = 2 * MAX_REQUEST_TUPLES
MAX_FRAME_BYTES = 6 << 20
MAX_REPLY_BYTES = 96 << 20
MAX_NAME_BYTES = 256
MAX_ERROR_BYTES = 4096
MAX_UPDATES = 64
MAX_READS = 16
MAX_SETTLE_GROUPS = 1024
MAX_SETTLE_UPDATES = 1024
MAX_BATCH_TUPLES = 65536
MAX_BATCH_CLAIMS = 1024
MAX_VALUE_BYTES = 64 << 30
PIECE_BYTES = 256 << 10
UNCACHED_BYTES = 16 << 10
INLINE_STATE_BYTES = 16 << 10
MAX_PRIORITY = 9
MAX_DELAY_DAYS = 366
DEFAULT_TRIES = 5
_DEFAULT_LEASE_MS, _LEAST_LEASE_MS = 10_000, 1000
MAX_SLOTS = 16384
# These come on top, and are kept free of calls that stay blocked.
SPARE_SLOTS = 4096
HINT_SECONDS = 0.1


class _PerThread(threading.local):
    """A Packer owns a buffer, so it is worth keeping and unsafe to share."""

    def __init__(self) -> None:
        packer = msgpack.Packer()
        self.pack, self.pack_array_header = packer.pack, packer.pack_array_header


packer = _PerThread()


def lease_seconds(terms: Message) -> float:
    return float(max(terms.get("ms", _DEFAULT_LEASE_MS), _LEAST_LEASE_MS) / 1000)


def named_claims(request: Message) -> list[ClaimID]:
    """Return the claims that a request ends or renews."""
    if "claim" in request:
        return [request["claim"]]
    groups = request.get("groups", ())
    return [(request["shard"], secret) for group in groups for secret in group["claims"]]


def may_block(request: Message) -> bool:
    """Return whether a request can wait for what other requests do."""
    if "cancel" in request:
        return False
    if request["op"] == UPDATE:
        return "initial" not in request["updates"][0]
    return request["op"] in (IN, RD, CLAIM, WAIT, WATCH)


def update_size(update: Message) -> int:
    """Return what an update with an initial tuple counts towards MAX_REQUEST_BYTES."""
    return len(update["pattern"]) + len(update["operand"]) + len(update["initial"])


def frame(message: Message) -> bytes:
    body: bytes = packer.pack(message)
    return len(body).to_bytes(HEADER_BYTES, "big") + body


def body_size(header: bytes | bytearray) -> int:
    size = int.from_bytes(header, "big")
    if size > MAX_REPLY_BYTES:
        raise ConnectionError("the peer does not speak the Shardline protocol")
    return size


def parse(body: bytes | bytearray) -> Message:
    try:
        message = msgpack.unpackb(body, use_list=False, unicode_errors="replace")
    except ValueError as error:
        raise ConnectionError(f"malformed frame: {error}") from error
    if not isinstance(message, dict):
        raise ConnectionError("malformed frame: not a map")
    return message
