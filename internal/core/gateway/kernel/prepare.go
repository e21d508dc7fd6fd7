package kernel

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/routing"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Prepare checks and routes r. It is pure, and does the work that grows with the
// size of a request, so servers call it off the loop.
func (g *Gateway) Prepare(r *wire.Request, view *topology.View) *Request {
	switch {
	case r.Op == wire.OpPing:
		return Bind(new(ping), r)
	case r.Op == 0 || r.Op > wire.LastOp:
		return Bind(&refusal{cause: errcode.New(errcode.Invalid, "unknown operation %d", r.Op)}, r)
	case r.Slot >= limits.Slots+limits.SpareSlots:
		return Bind(&refusal{cause: errcode.New(errcode.TooLarge, "slot %d is past the limit of %d open requests", r.Slot, limits.Slots+limits.SpareSlots)}, r)
	case r.Op == wire.OpSpace || r.Op == wire.OpAdmin:
		return Bind(g.rooms.OperationFor(r, false, view), r)
	case r.IsInquiry():
		return newInquiry(r)
	case view == nil:
		return Bind(new(unknownSpace), r)
	}
	space, known := view.SpaceByID(r.Space)
	if target := targetOf(r); known && target != r.Space {
		_, known = view.SpaceByID(target)
	}
	if !known {
		return Bind(new(unknownSpace), r)
	}
	p := preparers.Get().(*Preparer)
	if p.rooms = g.rooms; p.view != view {
		p.view = view
		p.ForgetRoutes()
	}
	prepared, err := p.Prepare(r, view.Placement(space))
	if err == nil {
		prepared, err = g.rooms.Prepared(p, prepared)
	}
	preparers.Put(p) // This is not deferred, since a panic may leave p half changed.
	if err != nil {
		return Bind(&refusal{cause: err}, r)
	}
	prepared.share = space.Share
	return prepared
}

// Refuse stands in for Prepare, for a request that is only to be answered with an error.
func (*Gateway) Refuse(r *wire.Request, cause error) *Request { return Bind(&refusal{cause: cause}, r) }

// Bind gives an operation its client's request, and returns the Request that it embeds.
func Bind(o Operation, from *wire.Request) *Request {
	r := o.request()
	r.Request, r.operation, r.askedArea = from, o, from.Area
	return r
}

// Preparer is the memory that one goroutine at a time reuses to check requests.
type Preparer struct {
	// The checker's routes are right in view.
	routing.Checker
	view          *topology.View
	Packer        command.Packer
	rooms         Rooms
	lastTemplates checkedTemplates
}

// NewPreparer returns a preparer that remembers no earlier request.
func NewPreparer(rooms Rooms, view *topology.View) *Preparer {
	return &Preparer{Checker: routing.NewChecker(), rooms: rooms, view: view}
}

var preparers = sync.Pool{New: func() any { return NewPreparer(nil, nil) }}

// View is the one in which the request is checked.
func (p *Preparer) View() *topology.View { return p.view }

// Prepare checks a request in a known space, and gives it its operation.
func (p *Preparer) Prepare(from *wire.Request, placement tuple.Placement) (r *Request, err error) {
	var to *routing.Route
	if hasPattern(from) {
		if to, err = p.RouteOf(from.Pattern, &placement); err != nil {
			return nil, err
		}
	}
	r = Bind(p.rooms.OperationFor(from, to != nil && to.Span.IsDirected(), p.view), from)
	r.Placement, r.Route = placement, to
	if err := r.checkOptions(); err != nil {
		return nil, err
	}
	if r.UsesSaves() && p.view.ClusterVersion < wire.Version6 {
		return nil, wire.ErrNeedsUpgrade
	}
	if err := p.checkReads(r); err != nil {
		return nil, err
	}
	if r.Op == wire.OpMove && !RecallsMove(from) {
		if err := r.checkMove(p.view); err != nil {
			return nil, err
		}
	}
	r.setDigests(p.view)
	return r, r.operation.Validate(p)
}

func hasPattern(r *wire.Request) bool {
	switch r.Op {
	case wire.OpOut, wire.OpUpdate, wire.OpRelease, wire.OpFail, wire.OpRenew, wire.OpAnnounce, wire.OpGetState:
		return false
	case wire.OpAcknowledge:
		return !IsReceipt(r)
	case wire.OpFinish, wire.OpSettle:
		return len(r.Pattern) > 0
	default:
		return !r.Op.IsOfValues()
	}
}

func (r *Request) checkOptions() error {
	batch := uint32(limits.BatchTuples)
	if r.Op == wire.OpClaim || r.Op == wire.OpSettle || r.Op == wire.OpDeleteValue {
		batch = limits.BatchClaims
	}
	switch {
	case len(r.Name) > limits.NameBytes:
		return errcode.New(errcode.TooLarge, "a request ID of %d bytes is over the limit of %d", len(r.Name), limits.NameBytes)
	case len(r.Error) > limits.ErrorBytes:
		return errcode.New(errcode.TooLarge, "an error text of %d bytes is over the limit of %d", len(r.Error), limits.ErrorBytes)
	case r.Op == wire.OpAcknowledge && r.Name == "" && !IsReceipt(r.Request):
		return errcode.New(errcode.Invalid, "only a named take can be acknowledged")
	case r.Max > batch:
		return errcode.New(errcode.TooLarge, "a batch of %d is over the limit of %d", r.Max, batch)
	case !areaAllows(r.Area, r.Op):
		return errcode.New(errcode.Invalid, "this operation cannot use area %d", r.Area)
	case r.Attempt != nil && (r.Attempt.Shard >= r.Placement.Shards || r.Attempt.Number == 0):
		return errcode.New(errcode.Invalid, "the attempt was not offered by this cluster")
	case r.DelayMillis > 0 && (r.Op == wire.OpOut || r.Op == wire.OpSettle):
		return errcode.New(errcode.Invalid, "this request has no delay of its own; put a schedule before its tuples")
	case r.Lease == nil:
		return nil
	}
	shortest, longest := uint64(limits.MinLease/time.Millisecond), uint64(limits.MaxLease/time.Millisecond)
	if ms := r.Lease.Millis; ms != 0 && ms < shortest || ms > longest || r.Lease.MaxAgeMillis > longest {
		return errcode.New(errcode.Invalid, "a lease is at least %v, and a lease or maximum age at most %v", limits.MinLease, limits.MaxLease)
	}
	return wire.CheckTag(r.Lease.Tag)
}

func areaAllows(area wire.Area, op wire.Op) bool {
	removes := op == wire.OpIn || op == wire.OpInp || op == wire.OpRequeue || op == wire.OpAcknowledge
	switch area {
	case wire.Waiting:
		return true
	case wire.Parked, wire.Delayed:
		return removes || !op.Writes()
	default:
		return area == wire.Loading && (removes || !op.Writes() || op == wire.OpOut)
	}
}

// ErrNoSuchClaim refuses a request whose claim is missing, or names no shard.
var ErrNoSuchClaim = errcode.New(errcode.Invalid, "the request names no claim of this cluster")

// CheckClaim refuses a request that needs a claim and names none.
func (r *Request) CheckClaim() error {
	if r.Claim == nil || r.Claim.Shard >= r.Placement.Shards {
		return ErrNoSuchClaim
	}
	return nil
}

// CheckSize refuses a request whose tuples and updates are too large.
func (r *Request) CheckSize() error {
	if size := r.EffectBytes(); size > limits.RequestBytes {
		return errcode.New(errcode.TooLarge, "a request of %d bytes is over the limit of %d", size, limits.RequestBytes)
	}
	return nil
}

// EffectBytes is the size of the request's tuples and updates.
func (r *Request) EffectBytes() int {
	size := len(r.Tuples)
	for i := range r.Updates {
		u := &r.Updates[i]
		size += len(u.Pattern) + len(u.Operand) + len(u.Expected) + len(u.Initial)
	}
	return size
}

// IsReceipt reports whether a request only says that the slot's last answer has arrived.
func IsReceipt(r *wire.Request) bool {
	return r.Op == wire.OpAcknowledge && r.Name == "" && len(r.Pattern) == 0
}

// checkedTemplates have passed the check for jobs with this many fields.
type checkedTemplates struct {
	templates [][]byte
	jobFields int
}

// checkReads checks the templates of a request that claims. Other requests' are ignored.
func (p *Preparer) checkReads(r *Request) error {
	if !r.claims() || r.Route == nil || len(r.Reads) == 0 {
		r.Reads = nil
		return nil
	}
	if len(r.Reads) > limits.Reads {
		return errcode.New(errcode.TooLarge, "%d reads are more than the limit of %d", len(r.Reads), limits.Reads)
	}
	if last := &p.lastTemplates; last.jobFields == len(r.Parsed.Fields) && slices.EqualFunc(last.templates, r.Reads, bytes.Equal) {
		r.Reads = last.templates // the loop has these at hand
		return nil
	}
	for i, template := range r.Reads {
		if err := wire.CheckTemplate(template, len(r.Parsed.Fields)); err != nil {
			return errcode.New(errcode.From(err).Code, "read %d: %v", i, err)
		}
	}
	p.lastTemplates = checkedTemplates{jobFields: len(r.Parsed.Fields)}
	for _, template := range r.Reads {
		p.lastTemplates.templates = append(p.lastTemplates.templates, bytes.Clone(template)) // it lies in a whole frame
	}
	return nil
}
