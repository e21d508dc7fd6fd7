package gateway

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A client that keeps its parameters is sent a digest in place of a large one. The read is made as ever, so it keeps its
// instant, and the gateway need not know what any client has. One that lacks the tuple reads it once more.

// A tuple over largeMatch never fits among a claim's reads. One over sizableMatch does, and goes as a digest only once it
// has been read again, since one that serves a single job would cost its worker a round trip.
var largeMatch, sizableMatch = threshold.Of(limits.ReadBytes, 32), threshold.Of(limits.ClaimReadBytes, 16)

// readOutcome is how a directed read has ended.
type readOutcome struct {
	command.Outcome
	knownDigest *wire.Digest
	isCopy      bool
}

func (o *readOutcome) isLarge() bool { return len(o.Tuples) > largeMatch }

func (o *readOutcome) isOnlyDigest() bool { return o.Tuples == nil && o.knownDigest != nil }

// goesAsDigest is for a client that takes digests.
func (o *readOutcome) goesAsDigest() bool {
	return o.isLarge() || o.isOnlyDigest() || o.isCopy && len(o.Tuples) > sizableMatch
}

func (o *readOutcome) digest() *wire.Digest {
	if o.knownDigest == nil {
		o.knownDigest = new(wire.DigestOf(o.Tuples))
	}
	return o.knownDigest
}

// concludeRead answers an rd or rdp.
func (r *Request) concludeRead(outcome *readOutcome) {
	if r.Digests && outcome.goesAsDigest() {
		r.reply(&wire.Reply{Count: 1, Digest: outcome.digest()[:]})
	} else {
		r.conclude(0, &outcome.Outcome)
	}
}
