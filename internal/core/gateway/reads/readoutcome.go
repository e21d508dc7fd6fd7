package reads

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A client that keeps its parameters is sent a digest in place of a large one. The read is made as ever, so it keeps its
// instant, and the gateway need not know what any client has. One that lacks the tuple reads it once more.

// A tuple over LargeMatch never fits among a claim's reads. One over SizableMatch does, and goes as a digest only once it
// has been read again, since one that serves a single job would cost its worker a round trip.
var LargeMatch, SizableMatch = threshold.Of(limits.ReadBytes, 32), threshold.Of(limits.ClaimReadBytes, 16)

// readOutcome is how a directed read has ended.
type readOutcome struct {
	command.Outcome
	knownDigest *wire.Digest
	isCopy      bool
}

func (o *readOutcome) isLarge() bool { return len(o.Tuples) > LargeMatch }

func (o *readOutcome) isOnlyDigest() bool { return o.Tuples == nil && o.knownDigest != nil }

// goesAsDigest is for a client that takes digests.
func (o *readOutcome) goesAsDigest() bool {
	return o.isLarge() || o.isOnlyDigest() || o.isCopy && len(o.Tuples) > SizableMatch
}

func (o *readOutcome) digest() *wire.Digest {
	if o.knownDigest == nil {
		o.knownDigest = new(wire.DigestOf(o.Tuples))
	}
	return o.knownDigest
}

// concludeRead answers an rd or rdp.
func concludeRead(r *kernel.Request, outcome *readOutcome) {
	if r.Digests && outcome.goesAsDigest() {
		r.Reply(&wire.Reply{Count: 1, Digest: outcome.digest()[:]})
	} else {
		r.Conclude(0, &outcome.Outcome)
	}
}
