// Package values serves the requests on large values.
package values

import (
	"crypto/sha256"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// valueRequest is a request on one large value, which is one call to one shard.
type valueRequest struct {
	kernel.Request
	shard   uint32
	command command.Command
	queue   *queue
	// turn is set while this is a piece of a state that the queue counts as on its way.
	turn *turn
	// sentAt is by the queue's runTime.
	sentAt time.Duration
}

// Room has the queue of the large states that this gateway's clients save.
type Room struct{ queue queue }

// New returns the room of a gateway.
func New(g *kernel.Gateway) *Room {
	const crowdedShare = 5 // A node holds large frames back from a quarter of its backlog's limit.
	isCrowded := func() bool { return g.Backlog() > g.BacklogLimit()/crowdedShare }
	return &Room{queue{now: g.Env.Now, memory: g.Memory, isCrowded: isCrowded, isStuck: g.Links.IsStuck}}
}

// Flush begins the states that there is room for.
func (r *Room) Flush() { r.queue.admit() }

// NoteHeldFrames says whether the node holds large frames back.
func (r *Room) NoteHeldFrames(are bool) { r.queue.holdsFrames = are }

// Tick runs the timers.
func (r *Room) Tick() { r.queue.tick() }

var (
	errNamed       = errcode.New(errcode.Invalid, "a request on values cannot have a request ID")
	errNoSuchValue = errcode.New(errcode.Invalid, "the request names no value of this cluster")
)

// OperationFor returns the operation of a request on large values, or for a job's saved state.
func (r *Room) OperationFor(op wire.Op) kernel.Operation {
	switch op {
	case wire.OpAskTurn:
		return &turnRequest{queue: &r.queue}
	case wire.OpGetState:
		return &stateRead{queue: &r.queue}
	case wire.OpValues:
		return new(listing)
	default:
		return &valueRequest{queue: &r.queue}
	}
}

func (o *valueRequest) Validate(*kernel.Preparer) error {
	v := o.Value
	if v == nil {
		v = new(wire.Value)
	}
	switch needsValue := o.Op != wire.OpBeginPut && (o.Op != wire.OpDeleteValue || o.ForClaim == nil); {
	case o.Name != "":
		return errNamed
	case o.ForClaim != nil && o.ForClaim.Shard >= o.Placement.Shards:
		return kernel.ErrNoSuchClaim
	case o.AsState && (!o.Op.Writes() || o.ForClaim == nil || o.Value == nil && o.Op == wire.OpDeleteValue):
		return errcode.New(errcode.Invalid, "only the requests of a claim's put can be for a state")
	case needsValue && o.Value == nil, v.Shard >= o.Placement.Shards, len(v.Hash) > sha256.Size:
		return errNoSuchValue
	case len(o.Body) > limits.PieceBytes:
		return errcode.New(errcode.TooLarge, "a piece of %d bytes is over the limit of %d", len(o.Body), limits.PieceBytes)
	case v.Size > limits.ValueBytes || uint64(v.Piece) >= command.IDOf(v).Pieces(limits.ValueBytes):
		return wire.ErrValueTooLarge
	case o.Op == wire.OpSealPut && len(v.Hash) < sha256.Size:
		return errcode.New(errcode.Invalid, "a put is sealed with its SHA-256")
	}
	o.address(v)
	return nil
}

// isForResults reports whether the value is a job's, which no quota stops and which waits for a full disk. A state does neither.
func (o *valueRequest) isForResults() bool { return o.ForClaim != nil && !o.AsState }

func (o *valueRequest) storedIn() uint64 {
	if o.AsState {
		return command.StateSpace(o.Space)
	}
	return o.Space
}

// address chooses the command and its shard.
func (o *valueRequest) address(v *wire.Value) {
	id, forJob := command.IDOf(v), o.isForResults()
	switch o.shard = id.Home; {
	case o.Op == wire.OpBeginPut && o.ForClaim != nil:
		o.shard, o.command = o.ForClaim.Shard, &command.BeginPut{Claim: &o.ForClaim.Secret, Data: o.Body}
	case o.Op == wire.OpBeginPut:
		o.command = &command.BeginPut{Data: o.Body}
	case o.Op == wire.OpPutPiece && v.Piece == 0:
		o.command = &command.TouchPut{Space: o.storedIn(), Serial: v.Serial}
	case o.Op == wire.OpPutPiece:
		o.shard, o.command = id.ShardOf(v.Piece, o.Placement.Shards), &command.PutPiece{ID: id, Piece: v.Piece, ForJob: forJob, Data: o.Body}
	case o.Op == wire.OpSealPut:
		o.command = &command.SealPut{Value: *v, ForJob: forJob}
	case o.Op == wire.OpGetPiece:
		o.shard, o.command = id.ShardOf(v.Piece, o.Placement.Shards), &command.GetPiece{Space: o.Space, Value: *v, OnlyChecks: o.Check}
	case o.Value == nil:
		o.shard, o.command = o.ForClaim.Shard, &command.DeleteValue{FirstClaim: o.ForClaim.Secret, Claims: max(o.Max, 1)}
	default:
		o.command = &command.DeleteValue{Value: v}
	}
}

func (o *valueRequest) Start() {
	if o.Op == wire.OpBeginPut && o.ForClaim == nil { // Every copy of the request must go to the same shard.
		o.shard = o.Placement.Hash(wire.Append(nil, &command.Request{Client: o.Client.ID(), Slot: o.Slot, Seq: o.Seq}))
	}
	switch request := command.RequestOf(o.command); {
	case o.Op == wire.OpGetPiece && !o.Check && o.Value.Size > limits.UncachedBytes:
		o.InTurn(kernel.ValuePiece, o.send)
	case request == nil:
		o.send()
	case o.HasNoRoomFor(o.shard):
		o.StandBy(o.shard, &command.Standby{})
	case o.AsState && o.Op == wire.OpBeginPut && o.awaitTurn():
	default:
		*request = o.Identity()
		if request.Space = o.storedIn(); o.AsState {
			o.countPiece()
		}
		o.send()
	}
}

func (o *valueRequest) OnCancel() {
	if !o.Op.Writes() {
		o.TimeOut()
	}
}

func (o *valueRequest) send() { o.Call(o.shard, o.command, o.answered) }

func (o *valueRequest) answered(a *command.Answer) {
	switch o.countAnswer(a.Outcome.Status == command.Done); {
	case a.Outcome.Code == string(errcode.DiskFull) && o.Op == wire.OpPutPiece && o.isForResults():
		refusal := a.Outcome
		waits := &command.PutWaits{Space: o.Space, Serial: o.Value.Serial, Piece: o.Value.Piece}
		o.Call(o.Value.Shard, waits, func(*command.Answer) { o.Conclude(o.shard, &refusal) })
	case a.Outcome.Status != command.Done:
		o.Conclude(o.shard, &a.Outcome)
	case o.Op == wire.OpBeginPut:
		o.Reply(&wire.Reply{Values: []wire.Value{{Shard: o.shard, Serial: a.Outcome.Count}}})
	default:
		o.Conclude(o.shard, &a.Outcome)
	}
}
