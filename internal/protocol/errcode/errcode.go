// Package errcode is the one table of error codes that servers, libraries, HTTP
// and the command line share.
package errcode

import (
	"errors"
	"fmt"
)

// Code names a cause. The values are part of the wire and HTTP formats.
type Code string

// Refusals: the request changed nothing.
const (
	Invalid      Code = "invalid"      // malformed tuple, pattern, frame or argument
	TooLarge     Code = "too_large"    // past a bound in package limits
	NoSpace      Code = "no_space"     // no such space, or it was dropped
	NoValue      Code = "no_value"     // no such large value
	Exists       Code = "exists"       // the thing to create already exists
	Conflict     Code = "conflict"     // a setting names a version that has passed
	IDMismatch   Code = "id_mismatch"  // the request ID was used with other arguments
	ClaimLost    Code = "claim_lost"   // the claim ran out or has already ended
	Shadowed     Code = "shadowed"     // a second copy of the job runs, and only that may save
	WrongTag     Code = "wrong_tag"    // the bag's jobs are only for workers with another tag
	ScanLost     Code = "scan_lost"    // a scan or watch cannot go on without missing or repeating tuples
	Overflow     Code = "overflow"     // an add would leave the 64-bit range
	DiskFull     Code = "disk_full"    // a disk is full, or the space has reached its quota
	Overloaded   Code = "overloaded"   // a queue is full; try again later
	Unauthorized Code = "unauthorized" // missing, unknown or revoked token
	Forbidden    Code = "forbidden"    // the token does not allow this
	Version      Code = "version"      // the two sides speak different protocols
)

// Endings without an answer.
const (
	Timeout        Code = "timeout"         // gave up waiting; nothing changed
	Unavailable    Code = "unavailable"     // no node could be reached; nothing was sent
	OutcomeUnknown Code = "outcome_unknown" // the request may or may not have taken effect
)

// UsePut is the advice for data that are too large for tuples.
const UsePut = "store large data with put, and write the reference that it returns"

// Refusal reports whether c is one of the refusals.
func (c Code) Refusal() bool { return c != Timeout && c != Unavailable && c != OutcomeUnknown }

// Error is a code with a message that names the cause.
type Error struct {
	Code    Code
	Message string
}

// New formats an Error.
func New(code Code, format string, args ...any) *Error {
	return &Error{code, fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return e.Message }

// Is makes errors with one code equal for errors.Is.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// Is reports whether err, or any error that it wraps, has this code.
func Is(err error, code Code) bool { return errors.Is(err, &Error{Code: code}) }

// From returns the Error inside err, or wraps err's text in one with the code Invalid.
func From(err error) *Error {
	if known, ok := errors.AsType[*Error](err); ok {
		return &Error{known.Code, err.Error()}
	}
	return &Error{Invalid, err.Error()}
}
