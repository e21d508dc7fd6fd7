// Package claimed has claimed jobs as the protocol knows them: their terms, their reads, and the
// requests that end them. The Go library's Claim and its worker loop are both built on it.
package claimed

import (
	"context"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/client/history"
	"github.com/shardline/shardline/internal/client/meter"
	"github.com/shardline/shardline/internal/client/progress"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/claimid"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Job is a job that is held under a lease.
type Job struct {
	Tuple []any
	// Lent is the copy of that which its handler may change, or nil.
	Lent []any
	// Failures is how many earlier tries of this job failed or ran out.
	Failures int
	Priority int
	// Reads has a match for each read of the terms, or nil if it had none.
	Reads [][]any

	ID    wire.ClaimID
	Terms *Terms
	// Unread is the reads that the node left to the library.
	Unread ReadSet
	// lacked has the digests that the node gave for some of those. It is nil if there is none.
	lacked []*wire.Digest
	// Losses is how often the job was lost beside others.
	Losses int
	// IsSecondCopy is set if another worker had the job when this claim was made.
	IsSecondCopy bool
	// IsPaced is set if its bag may have a rate, which counts on its starting at once.
	IsPaced bool
	// Streak last passed the job over, when the cluster's clock read PassedOver. It is 0 if none has.
	Streak, PassedOver uint64
	// Saved describes the job's state, or is nil.
	Saved *wire.Saved
	// Size is the encoded job's.
	Size int
	// Requested is when a loop asked for the job, and Arrived is when it got it. The reads were made in between.
	Requested, Arrived time.Duration
	// FirstRequested is Requested before any renewal, and so no later than the claim itself.
	FirstRequested time.Duration
	// Received is when the loop really got it. Arrived may be far earlier, to be safe about its lease, if the request outlived a connection.
	Received time.Duration
	// FlushBy, unless it is zero, is the earliest at which an ending stops waiting for the job's state, since the claim would grow too old.
	FlushBy time.Time
	// Waited is how long after the request they began at the earliest, by the node's clock.
	Waited time.Duration
	// Run is the time of its last run in a loop, until that is booked.
	Run meter.Run
	// Try is the job's run in a loop that records those. IsRecordedByFinish says that it is among the results.
	Try                *history.Try
	IsRecordedByFinish bool
}

// Terms is what a chain of claims has in common.
type Terms struct {
	Session *session.Session
	Saver   *progress.Saver
	Space   uint64
	Pattern []byte // nil for a resumed claim
	Lease   *wire.Lease
	Reads   *ReadPlan
	// SpaceName is set only by a loop.
	SpaceName string
}

// Request returns a request that claims on these terms.
func (t *Terms) Request(op wire.Op) wire.Request {
	return wire.Request{Op: op, Space: t.Space, Pattern: t.Pattern, Lease: t.Lease, Reads: t.Reads.Encoded(), Digests: t.Reads != nil}
}

// Decode returns the claims of a reply that should have some.
func (t *Terms) Decode(reply *wire.Reply) (claims []Job, err error) {
	if len(reply.Claims) == 0 {
		return nil, errcode.New(errcode.Invalid, "the node answered a claim without one")
	}
	claims, _, err = t.DecodeRenewal(reply, 0)
	return claims, err
}

// DecodeRenewal returns the claims of a reply, if it has any, and blank jobs with the new reads of so many that it has renewed.
func (t *Terms) DecodeRenewal(reply *wire.Reply, renewed int) (claims, reads []Job, err error) {
	claims = make([]Job, len(reply.Claims)+renewed)
	for i := range claims {
		claims[i].Waited = time.Duration(reply.WaitedMillis) * time.Millisecond
	}
	batch, notes := reply.Tuples, Notes(reply.Notes)
	for i, id := range reply.Claims {
		note := notes.Next(i)
		claims[i] = Job{Failures: int(note.Failures), Priority: int(reply.Priority), ID: id, Terms: t, Losses: int(note.Losses), Waited: claims[i].Waited}
		claims[i].Streak, claims[i].PassedOver, claims[i].Saved = note.Streak, note.PassedOver, note.Saved
		claims[i].IsSecondCopy, claims[i].IsPaced = note.IsSecondCopy, reply.IsPaced
		before := len(batch)
		if claims[i].Tuple, batch, err = tuple.Decode(batch); err != nil {
			return nil, nil, err
		}
		claims[i].Size = before - len(batch)
	}
	return claims[:len(reply.Claims)], claims[len(reply.Claims):], t.Reads.decode(reply.Reads, claims, &t.Session.Kept)
}

// Notes walks a reply's notes beside its tuples.
type Notes []wire.Note

// Next returns the note of tuple i, or a zero one. Calls go in the order of i.
func (n *Notes) Next(i int) (note wire.Note) {
	if len(*n) > 0 && int((*n)[0].Index) == i {
		note, *n = (*n)[0], (*n)[1:]
	}
	return note
}

// Handle returns the ID by which any client can use the job's claim.
func (c *Job) Handle() claimid.Handle { return claimid.Handle{Space: c.Terms.Space, Claim: c.ID} }

// Call makes a request about the job's claim. One that hands the job back follows its newest state.
func (c *Job) Call(ctx context.Context, request *wire.Request) (wire.Reply, error) {
	handsBack := request.Op == wire.OpRelease || request.Op == wire.OpFail
	if handsBack {
		c.Flush(ctx)
	}
	request.Space, request.Claim = c.Terms.Space, &c.ID
	reply, err := c.Terms.Session.Call(ctx, request)
	if err == nil && (handsBack || request.Op == wire.OpFinish) || err != nil && errcode.Is(err, errcode.ClaimLost) {
		c.EndProgress()
	}
	return reply, err
}

// Finish makes a request that ends the claim with these effects.
func (c *Job) Finish(ctx context.Context, request *wire.Request, effects Effects) (wire.Reply, error) {
	request.Tuples, request.Updates = effects.Tuples, effects.Updates
	return c.Call(ctx, request)
}

// FitError returns as much of a reason as a cluster keeps.
func FitError(reason string) string {
	return strings.ToValidUTF8(reason[:min(len(reason), limits.ErrorBytes)], "")
}

// RefusalError returns the error of one group of a settle.
func RefusalError(refusal wire.Refusal) error {
	return &errcode.Error{Code: errcode.Code(refusal.Code), Message: refusal.Message}
}
