package reads

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/probes"
	"github.com/shardline/shardline/internal/core/shard/command"
)

// OperationFor returns the operation of an rd or rdp.
func (rs *Room) OperationFor(isDirected bool) kernel.Operation {
	if isDirected {
		return &directedRead{room: rs}
	}
	return &openRead{room: rs}
}

// directedRead is an rd or rdp on one shard.
type directedRead struct {
	kernel.ReadOnly
	room *Room
	read Read
}

func (o *directedRead) Start() {
	if o.IsWide() || o.PassesOverPaused() {
		o.RunAs(&openRead{room: o.room})
		return
	}
	o.read = Read{reader: o, lookup: o.room.lookups.find(o.Query(), &o.Placement), blocks: !o.IsProbe(), takesDigest: o.Digests}
	o.room.start(&o.read)
}

func (o *directedRead) Heard(r *Read) {
	if r.outcome.Status == command.Wide {
		o.RunAs(&openRead{room: o.room})
	} else {
		concludeRead(&o.Request, r.outcome)
	}
}

func (o *directedRead) Leave() { o.read.Leave() }

func (o *directedRead) Needs(shards func(uint32) bool) bool { return shards(o.Span.Home()) }

// openRead is an rd or rdp whose match may be on several shards.
type openRead struct {
	kernel.ReadOnly
	room *Room
	seat probes.Seat
}

var _ kernel.OpenRequest = (*openRead)(nil)

func (o *openRead) Start() {
	mode := probes.UntilMatch
	if o.IsProbe() {
		mode = probes.Once
	}
	scope := probes.ScopeOf(&o.Request)
	if o.PassesOverPaused() {
		scope.PassOverPaused()
	}
	o.room.prober.Join(&o.seat, scope, mode, func(outcome *command.Outcome) { concludeRead(&o.Request, &readOutcome{Outcome: *outcome}) })
}

func (o *openRead) Leave() { o.seat.Leave() }

func (o *openRead) Needs(shards func(uint32) bool) bool { return o.seat.Needs(shards) }

func (*openRead) IsOpenRequest() {}
