package wire

import (
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

//go:generate go tool msgp -io=false -tests=false

const (
	// AnnouncementLife is how long a node keeps an announcement that is not withdrawn.
	AnnouncementLife = 4 * time.Second
	// AnnouncementBytes bounds the patterns of one.
	AnnouncementBytes = 4 << 10
)

// Announcement is the Body of an OpAnnounce. It says that a worker is about to store a job's results, so
// that requests which could match them wait. It needs cluster version 5.
type Announcement struct {
	// ID is random.
	ID uint64 `msg:"id"`
	// Outs are patterns, one after another, that cover the tuples to be added. Updates cover those to be changed.
	Outs    []byte `msg:"outs,omitempty"`
	Updates []byte `msg:"updates,omitempty"`
	// Job is a pattern that covers the job whose claim is to end.
	Job []byte `msg:"job,omitempty"`
	// IsOver withdraws the announcement with this ID.
	IsOver bool `msg:"over,omitempty"`
}

// Size is that of all its patterns.
func (a *Announcement) Size() int { return len(a.Outs) + len(a.Updates) + len(a.Job) }

// Check refuses malformed patterns.
func (a *Announcement) Check() error {
	for _, patterns := range [][]byte{a.Outs, a.Updates, a.Job} {
		for len(patterns) > 0 {
			rest, err := msgp.Skip(patterns)
			if err == nil {
				_, err = tuple.ParsePattern(patterns[:len(patterns)-len(rest)])
			}
			if err != nil {
				return errcode.New(errcode.Invalid, "an announcement has a malformed pattern: %v", err)
			}
			patterns = rest
		}
	}
	return nil
}

// SeesClaims reports whether op's answer has the jobs that are claimed.
func (op Op) SeesClaims() bool { return op == OpCount || op == OpHeld }

// Finds reports whether op's answer depends on the tuples that are there. It leaves out a wait, which has a pattern for each stage.
func (op Op) Finds() bool {
	switch op {
	case OpRd, OpRdp, OpIn, OpInp, OpClaim, OpUpdate, OpCount, OpScan, OpTop, OpWatch, OpMove, OpHeld, OpRequeue:
		return true
	default:
		return false
	}
}

// Sought returns a pattern that covers all that a request looks for, with both kinds of number where it takes both.
// It is nil if the request has none, and malformed if the request's is.
func (r *Request) Sought() []byte {
	if r.Op == OpUpdate && len(r.Updates) > 0 {
		return r.Updates[0].Pattern
	}
	if r.Numbers != 0 {
		if pattern, err := tuple.ParsePattern(r.Pattern); err == nil {
			return pattern.Opened(r.Numbers)
		}
	}
	return r.Pattern
}
