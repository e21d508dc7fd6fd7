"""Asks Linux which user listens at the other end of a connection within this machine."""

from __future__ import annotations

import errno
import os
import socket
import struct
import sys

from .. import errors

# Set to 1, this spares a shared cluster its credentials, a gain that was not measured. It is off
# because another user could pose as the cluster. Set it where you trust every account. See
# journal/bugs/59-another-users-node.md.
TRUST_VARIABLE = "SHARDLINE_TRUST_LOCAL_USERS"

# These are from sock_diag(7).
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, _NLMSG_ERROR = 4, 20, 1, 2
_REQUEST = struct.Struct("=IHH8xBB2xI2s2s16s16s4x8s")
_REPLY = struct.Struct("=4xH10xi60xI")
_ANY_STATE, _ANY_COOKIE = 0xFFFFFFFF, b"\xff" * 8
_SHORTAGES = (errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOBUFS)

_End = tuple[bytes, int]


def require_own_listener(sock: socket.socket) -> None:
    """Refuse a program of another user. Other machines pass, as do systems that cannot tell."""
    if sys.platform != "linux":
        return
    near, far = _end(sock.family, sock.getsockname()), _end(sock.family, sock.getpeername())
    if far[0] != near[0] and not (len(far[0]) == 4 and far[0][0] == 127):
        return
    try:
        owner = _owner(far, (near[0], 0))
    except OSError as failure:
        if failure.errno in _SHORTAGES or _tells_owners(near, far):
            raise ConnectionError(f"cannot tell which user listens there: {failure}") from None
        return
    if owner not in (os.geteuid(), 0):  # root can act as any user anyway
        raise errors.Forbidden(
            f"the program at port {far[1]} belongs to user {owner}, and this is user "
            f"{os.geteuid()}; use another port for a cluster of your own, a connection file "
            f"for a shared one, or {TRUST_VARIABLE}=1"
        )


def _end(family: int, name: tuple[str, int]) -> _End:
    packed = socket.inet_pton(family, name[0].partition("%")[0])
    return packed.removeprefix(bytes(10) + b"\xff\xff"), name[1]


def _tells_owners(near: _End, far: _End) -> bool:
    try:
        _owner(near, far)
    except OSError as failure:
        return failure.errno in _SHORTAGES
    return True


def _owner(local: _End, remote: _End) -> int:
    """Look up the socket that would get a packet from remote. With port 0, that is a listener."""
    family = socket.AF_INET if len(local[0]) == 4 else socket.AF_INET6
    ports = local[1].to_bytes(2, "big"), remote[1].to_bytes(2, "big")
    header = _REQUEST.size, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST
    request = _REQUEST.pack(
        *header, family, socket.IPPROTO_TCP, _ANY_STATE, *ports, local[0], remote[0], _ANY_COOKIE
    )
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(request)
        kind, status, owner = _REPLY.unpack(kernel.recv(_REPLY.size).ljust(_REPLY.size, b"\0"))
    if kind == _NLMSG_ERROR:
        raise OSError(-status, os.strerror(-status))
    return int(owner)
