package take

import (
	"github.com/shardline/shardline/internal/core/gateway/scout"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A claim that allows second copies also has a seat with its pattern's scout while it listens. The offer of a copy is an
// attempt like any other, so the claim still takes at most once. If its client accepts at another gateway, which knows
// nothing of the copy, that attempt is an ordinary take under the same number.

// hostFinder says where clients run.
type hostFinder interface {
	// HostOf is for a client that is connected here.
	HostOf(client uint64) string
	// FindHosts calls done with the hosts of those clients that some node knows.
	FindHosts(clients []uint64, done func(map[uint64]string))
}

// copyTaker is an openTake as its scout sees it.
type copyTaker struct{ *openTake }

// seekCopy is for a take that begins to listen, perhaps because the attempt on a copy has missed.
func (t *openTake) seekCopy() {
	if t.offeredCopy != nil {
		t.offeredCopy.Missed()
		t.offeredCopy = nil
	}
	if t.Op == wire.OpClaim && t.Name == "" && t.LeaseTerms().SecondCopies {
		t.room.scouts.Join(&t.copySeat, t.Space, t.Text, copyTaker{t})
	}
}

// claimCopy returns the command for the attempt that OfferCopy has proposed.
func (t *openTake) claimCopy(take *command.Take) command.Command {
	return t.offeredCopy.Command(take.Request, *take.Lease, t.Gateway.ClusterVersion())
}

func (t copyTaker) Shards() []uint32 { return t.KnownSpan().Shards() }

func (t copyTaker) IsIdle() bool { return t.isDry || t.pool != nil && t.pool.isDry() }

func (t copyTaker) Worker() scout.Worker {
	return scout.Worker{ID: t.Client.ID(), Host: t.room.hosts.HostOf(t.Client.ID()), HasFinished: t.Client.HasFinished()}
}

func (t copyTaker) OfferCopy(o *scout.Offer) {
	t.offeredCopy = o
	t.offer(o.Shard, 0)
}
