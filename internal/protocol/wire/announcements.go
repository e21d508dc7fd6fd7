package wire

import "time"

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

// Finds reports whether op's answer depends on the tuples that are there. That of a wait does not, since a job is claimed until its results are stored.
func (op Op) Finds() bool {
	switch op {
	case OpRd, OpRdp, OpIn, OpInp, OpClaim, OpUpdate, OpCount, OpScan, OpTop, OpWatch, OpMove:
		return true
	default:
		return false
	}
}
