package gateway

import (
	"github.com/shardline/shardline/internal/core/shard/command"
)

// directedRead is an rd or rdp on one shard.
type directedRead struct {
	readOnly
	read read
}

func (o *directedRead) start() {
	if o.isWide() || o.passesOverPaused() {
		o.runAs(new(openRead))
		return
	}
	o.read = read{reader: o, lookup: o.gateway.reads.lookups.find(o.query(), &o.placement), blocks: !o.probes(), takesDigest: o.Digests}
	o.gateway.reads.start(&o.read)
}

func (o *directedRead) heard(r *read) {
	if r.outcome.Status == command.Wide {
		o.runAs(new(openRead))
	} else {
		o.concludeRead(r.outcome)
	}
}

func (o *directedRead) leave() { o.read.leave() }

func (o *directedRead) needs(shards func(uint32) bool) bool { return shards(o.span.Home()) }

// openRead is an rd or rdp whose match may be on several shards.
type openRead struct {
	readOnly
	seat probeSeat
}

func (o *openRead) start() {
	mode := probeUntilMatch
	if o.probes() {
		mode = probeOnce
	}
	scope := o.probeScope()
	scope.key.isForJobs = o.passesOverPaused()
	o.gateway.probeFor(&o.seat, scope, mode, func(outcome *command.Outcome) { o.concludeRead(&readOutcome{Outcome: *outcome}) })
}

func (o *openRead) leave() { o.seat.leave() }

func (o *openRead) needs(shards func(uint32) bool) bool { return o.seat.needs(shards) }
