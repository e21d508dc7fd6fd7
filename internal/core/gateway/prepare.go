package gateway

import (
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Request is a client's request, checked and routed. Shards trust what passes here.
type Request struct {
	*wire.Request
	err error
	// unknownSpace is set if the view did not have the space. Nothing else is filled in then.
	unknownSpace bool

	placement tuple.Placement
	pattern   *tuple.Pattern
	// shards can hold a match of the pattern, or of the update's.
	shards   []uint32
	directed bool
	parcels  []command.Parcel
	// letters are a finish's parcels for shards other than its claim's.
	letters []command.Letter
	// challenge is a keep-best for another shard, which becomes a letter only if it may win.
	challenge *command.Parcel
	digest    uint64
}

// Prepare checks and routes r. It is pure, and does the work that grows with the
// size of a request, so servers call it off the loop.
func Prepare(r *wire.Request, view *topology.View) *Request {
	p := &Request{Request: r}
	switch {
	case r.Op == wire.OpPing:
	case r.Op == 0 || r.Op > wire.OpAcknowledge:
		p.err = errcode.New(errcode.Invalid, "unknown operation %d", r.Op)
	case r.Slot >= limits.Slots:
		p.err = errcode.New(errcode.TooLarge, "slot %d is past the limit of %d open requests", r.Slot, limits.Slots)
	case r.Op == wire.OpSpace || r.Op == wire.OpAdmin:
	case view == nil:
		p.unknownSpace = true
	default:
		space, ok := view.SpaceByID(r.Space)
		if p.unknownSpace = !ok; ok {
			p.placement = tuple.Placement{Space: space.ID, Shards: view.Shards, Keys: space.Keys}
			p.err = p.check()
		}
	}
	return p
}

func (p *Request) check() error {
	if err := p.checkOptions(); err != nil {
		return err
	}
	if p.Name != "" {
		p.digest = p.computeDigest()
	}
	switch p.Op {
	case wire.OpOut:
		return p.routeTuples()
	case wire.OpUpdate:
		if len(p.Updates) != 1 {
			return errcode.New(errcode.Invalid, "an update request holds one update, not %d", len(p.Updates))
		}
		if err := p.checkSize(); err != nil {
			return err
		}
		return p.routeUpdates()
	case wire.OpFinish:
		return p.checkFinish()
	case wire.OpRelease, wire.OpFail, wire.OpRenew:
		return p.checkClaim()
	default:
		return p.routePattern()
	}
}

func (p *Request) checkOptions() error {
	batch := uint32(limits.BatchTuples)
	if p.Op == wire.OpClaim {
		batch = limits.BatchClaims
	}
	switch {
	case len(p.Name) > limits.NameBytes:
		return errcode.New(errcode.TooLarge, "a request ID of %d bytes is over the limit of %d", len(p.Name), limits.NameBytes)
	case len(p.Error) > limits.ErrorBytes:
		return errcode.New(errcode.TooLarge, "an error text of %d bytes is over the limit of %d", len(p.Error), limits.ErrorBytes)
	case p.Op == wire.OpAcknowledge && p.Name == "":
		return errcode.New(errcode.Invalid, "only a named take can be acknowledged")
	case p.Max > batch:
		return errcode.New(errcode.TooLarge, "a batch of %d is over the limit of %d", p.Max, batch)
	case !areaAllows(p.Area, p.Op):
		return errcode.New(errcode.Invalid, "this operation cannot use area %d", p.Area)
	case p.Attempt != nil && (p.Attempt.Shard >= p.placement.Shards || p.Attempt.Number == 0):
		return errcode.New(errcode.Invalid, "the attempt was not offered by this cluster")
	case p.Lease == nil:
		return nil
	}
	shortest, longest := uint64(limits.MinLease/time.Millisecond), uint64(limits.MaxLease/time.Millisecond)
	if ms := p.Lease.Millis; ms != 0 && ms < shortest || ms > longest || p.Lease.MaxAgeMillis > longest {
		return errcode.New(errcode.Invalid, "a lease is at least %v, and a lease or maximum age at most %v", limits.MinLease, limits.MaxLease)
	}
	return nil
}

func areaAllows(area wire.Area, op wire.Op) bool {
	removes := op == wire.OpIn || op == wire.OpInp || op == wire.OpRequeue || op == wire.OpAcknowledge
	switch area {
	case wire.Waiting:
		return true
	case wire.Parked:
		return removes || !op.Writes()
	default:
		return area == wire.Loading && (removes || !op.Writes() || op == wire.OpOut)
	}
}

// computeDigest covers the arguments that a named request must repeat.
func (p *Request) computeDigest() uint64 {
	op := p.Op
	if op == wire.OpAcknowledge {
		op = wire.OpInp
	}
	fixed := binary.BigEndian.AppendUint32([]byte{byte(op), byte(p.Area)}, max(p.Max, 1))
	if p.Claim != nil {
		fixed = binary.BigEndian.AppendUint64(fixed, p.Claim.Secret)
	}
	for i := range p.Updates {
		fixed = wire.Append(fixed, &p.Updates[i])
	}
	digest := xxhash.New()
	for _, part := range [...][]byte{fixed, p.Pattern, p.Tuples, []byte(p.Error)} {
		_, _ = digest.Write(binary.BigEndian.AppendUint32(nil, uint32(len(part)))) // cannot fail
		_, _ = digest.Write(part)
	}
	return digest.Sum64()
}

func (p *Request) routePattern() (err error) {
	if p.pattern, err = tuple.ParsePattern(p.Pattern); err != nil {
		return err
	}
	p.shards, p.directed = p.placement.Candidates(p.pattern)
	return nil
}

func (p *Request) checkClaim() error {
	if p.Claim == nil || p.Claim.Shard >= p.placement.Shards {
		return errcode.New(errcode.Invalid, "the request names no claim of this cluster")
	}
	return nil
}

func (p *Request) checkFinish() error {
	if err := p.checkClaim(); err != nil {
		return err
	}
	if len(p.Updates) > limits.Updates {
		return errcode.New(errcode.TooLarge, "%d updates are more than the limit of %d", len(p.Updates), limits.Updates)
	}
	for i := range p.Updates {
		if u := &p.Updates[i]; u.Kind == wire.Swap || len(u.Initial) == 0 {
			return errcode.New(errcode.Invalid, "a finish's updates must be unable to fail: add or keep-best, with an initial tuple")
		}
	}
	if err := p.routeTuples(); err != nil {
		return err
	}
	if err := p.routeUpdates(); err != nil {
		return err
	}
	if p.sealLetters(); len(p.Pattern) == 0 {
		return nil
	}
	return p.routePattern()
}
