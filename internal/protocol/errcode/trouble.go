package errcode

import "errors"

// ErrClosed is the error of a client that its own program has closed. It has an outage's code, but is none.
var ErrClosed = New(Unavailable, "the client is closed")

// troubles is the one table of the errors that are the cluster's fault: an outage, an overload, a full disk or a quota. Nothing is
// wrong with the request or with whoever made it. So such an error costs a job no try, and ends no worker or follower.
// Python has the same table, since both are held to testdata/vectors/loop_errors.json.
var troubles = map[Code]bool{Unavailable: true, OutcomeUnknown: true, Overloaded: true, DiskFull: true, ScanLost: true}

// IsTrouble reports whether c is the cluster's fault. A time-out is not, since the deadline was the caller's.
func (c Code) IsTrouble() bool { return troubles[c] }

// IsTrouble reports whether err is the cluster's fault, so that its work may succeed later as it is. Whether the very request
// may be repeated is for its caller to say: after OutcomeUnknown it may have run, and after ScanLost the scan must start again.
func IsTrouble(err error) bool {
	known, ok := errors.AsType[*Error](err)
	return ok && known != ErrClosed && known.Code.IsTrouble()
}
