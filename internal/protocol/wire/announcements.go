package wire

import (
	"time"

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
	// IsOver withdraws the announcement with this ID.
	IsOver bool `msg:"over,omitempty"`
}

// Finds reports whether op's answer depends on the tuples that are there. It leaves out a wait, which has a pattern for each stage.
func (op Op) Finds() bool {
	switch op {
	case OpRd, OpRdp, OpIn, OpInp, OpClaim, OpUpdate, OpCount, OpScan, OpTop, OpWatch, OpMove:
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
