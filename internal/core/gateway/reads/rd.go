package gateway

import (
	"github.com/shardline/shardline/internal/core/shard/command"
)

// operationFor returns the operation of an rd or rdp.
func (rs *reads) operationFor(isDirected bool) operation {
	if isDirected {
		return &directedRead{room: rs}
	}
	return &openRead{room: rs}
}

// directedRead is an rd or rdp on one shard.
type directedRead struct {
	readOnly
	room *reads
	read read
}

func (o *directedRead) start() {
	if o.isWide() || o.passesOverPaused() {
		o.runAs(&openRead{room: o.room})
		return
	}
	o.read = read{reader: o, lookup: o.room.lookups.find(o.query(), &o.placement), blocks: !o.probes(), takesDigest: o.Digests}
	o.room.start(&o.read)
}

func (o *directedRead) heard(r *read) {
	if r.outcome.Status == command.Wide {
		o.runAs(&openRead{room: o.room})
	} else {
		o.concludeRead(r.outcome)
	}
}

func (o *directedRead) leave() { o.read.leave() }

func (o *directedRead) needs(shards func(uint32) bool) bool { return shards(o.span.Home()) }

// openRead is an rd or rdp whose match may be on several shards.
type openRead struct {
	readOnly
	room *reads
	seat probeSeat
}

func (o *openRead) start() {
	mode := probeUntilMatch
	if o.probes() {
		mode = probeOnce
	}
	scope := scopeOf(&o.Request)
	if o.passesOverPaused() {
		scope.passOverPaused()
	}
	o.room.prober.probeFor(&o.seat, scope, mode, func(outcome *command.Outcome) { o.concludeRead(&readOutcome{Outcome: *outcome}) })
}

func (o *openRead) leave() { o.seat.leave() }

func (o *openRead) needs(shards func(uint32) bool) bool { return o.seat.needs(shards) }

func (*openRead) isOpenRequest() {}
