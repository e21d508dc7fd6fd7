package shardline

import (
	"errors"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

// Refusals, for [errors.Is]. A refused call changed nothing, and its error's text
// names the cause.
var (
	// ErrInvalid is a malformed tuple, pattern or argument.
	ErrInvalid = sentinel(errcode.Invalid)
	// ErrTooLarge is something past a limit.
	ErrTooLarge = sentinel(errcode.TooLarge)
	// ErrNoSpace means that the space does not exist, or was dropped or emptied since
	// the client last used it. The next call looks the name up again.
	ErrNoSpace = sentinel(errcode.NoSpace)
	// ErrNoValue means that a reference names no stored value.
	ErrNoValue = sentinel(errcode.NoValue)
	// ErrExists means that the thing to create exists with other settings.
	ErrExists = sentinel(errcode.Exists)
	// ErrWrongTag means that a bag gives its jobs only to workers with another tag. See [WithTag].
	ErrWrongTag = sentinel(errcode.WrongTag)
	// ErrIDMismatch means that a request ID was used before with other arguments.
	ErrIDMismatch = sentinel(errcode.IDMismatch)
	// ErrClaimLost means that a claim ran out or has already ended.
	ErrClaimLost = sentinel(errcode.ClaimLost)
	// ErrScanLost means that a scan or a watch cannot go on without missing or repeating tuples. Start it again.
	ErrScanLost = sentinel(errcode.ScanLost)
	// ErrOverflow means that an add would leave the 64-bit range.
	ErrOverflow = sentinel(errcode.Overflow)
	// ErrDiskFull means that writes are refused until disk space is freed, or until the space is below its quota.
	ErrDiskFull = sentinel(errcode.DiskFull)
	// ErrOverloaded means that a queue is full. Try again later.
	ErrOverloaded = sentinel(errcode.Overloaded)
	// ErrUnauthorized is a missing, unknown or revoked token, or an untrusted node.
	ErrUnauthorized = sentinel(errcode.Unauthorized)
	// ErrForbidden means that the token does not allow the call.
	ErrForbidden = sentinel(errcode.Forbidden)
	// ErrVersion means that client and node speak different protocols.
	ErrVersion = sentinel(errcode.Version)
)

// Endings without an answer, for [errors.Is]. When a context caused one, the error
// also matches the context's.
var (
	// ErrTimeout means that the context ended and the call is sure to change nothing.
	ErrTimeout = sentinel(errcode.Timeout)
	// ErrUnavailable means that no node could be reached, or that the client is
	// closed. The call changed nothing.
	ErrUnavailable = sentinel(errcode.Unavailable)
	// ErrOutcomeUnknown means that the call may or may not take effect. The client goes
	// on settling it while it is open: a tuple won by an unnamed take is put back, and a
	// claim is released. Such a take's error also has an ID, with which another process
	// can repeat it and lose nothing. To repeat a write safely, name it with [WithID].
	ErrOutcomeUnknown = sentinel(errcode.OutcomeUnknown)
)

func sentinel(code errcode.Code) error { return &errcode.Error{Code: code, Message: string(code)} }

// ErrorCode returns the code that HTTP and the other libraries use for err, such as
// "claim_lost", or "" if err is not Shardline's.
func ErrorCode(err error) string {
	if known, ok := errors.AsType[*errcode.Error](err); ok {
		return string(known.Code)
	}
	return ""
}
