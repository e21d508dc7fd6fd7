package wire

import "github.com/shardline/shardline/internal/protocol/errcode"

// OutlastsItsSpace reports whether it still matters that op ran after its space is gone: others
// may have taken what it stored, or that may be in another space.
func (op Op) OutlastsItsSpace() bool { return op == OpOut || op == OpUpdate || op == OpMove }

// ErrDroppedMeanwhile takes the place of "no_space" for such a request of which an earlier copy may have run.
var ErrDroppedMeanwhile = errcode.New(errcode.OutcomeUnknown, "the space was dropped or emptied, and the request may have taken effect before that")

// IsInquiry reports whether r only asks if its earlier copies ran before their space was dropped.
func (r *Request) IsInquiry() bool { return r.Check && r.Op.OutlastsItsSpace() }

// LeavesTrace reports whether a shard remembers that r has run even after its space is gone.
func (r *Request) LeavesTrace() bool { return r.Name == "" || r.Op != OpMove }
