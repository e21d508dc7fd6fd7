package caps

import (
	"slices"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// The leader of a bag's home completes the catalog's intent to cap it (catalog/intents.go). It has every shard bar the bag's
// claims, since any may have had a part of the bag, or may get one before it hears of the cap. A new leader starts again.

// capVote is the work on one open intent.
type capVote struct {
	// bag has the verdict in its Intent, once no answer is pending.
	bag     admin.BagRecord
	calls   []*link.Call
	pending uint32
	// isReported is set while the verdict is on its way to the catalog, and once it has arrived.
	isReported bool
}

// FollowIntents begins and ends votes by a new catalog.
func (l *Leader) FollowIntents(view *topology.View) {
	voting := map[store.BagKey]bool{}
	l.votes = slices.DeleteFunc(l.votes, func(v *capVote) bool {
		intent := view.Intent(v.bag.Space, v.bag.Signature)
		if !intent.IsOpen() || intent.Cap.Serial != v.bag.Intent.Cap.Serial {
			l.endVote(v)
			return true
		}
		voting[kernel.KeyOf(command.Bag{Space: v.bag.Space, Signature: v.bag.Signature})] = true
		return false
	})
	for _, record := range view.BagsForHomes() {
		bag := command.Bag{Space: record.Space, Signature: record.Signature}
		if record.Intent.IsOpen() && !voting[kernel.KeyOf(bag)] && l.IsHomeOf(bag) {
			l.beginVote(&capVote{bag: record, pending: view.Shards}, bag)
		}
	}
}

func (l *Leader) beginVote(v *capVote, bag command.Bag) {
	l.votes = append(l.votes, v)
	bar := &command.BarClaims{Bag: bag, After: v.bag.Intent.Cap.Serial - 1}
	for shard := range v.pending {
		v.calls = append(v.calls, l.Links.Call(shard, bar, func(a *command.Answer) {
			switch {
			case v.pending == 0:
			case a.Outcome.Status == command.Done:
				v.pending--
			case a.Outcome.Status == command.Missed:
				v.pending, v.bag.Intent.IsRefused = 0, true
			default: // The space is being dropped, and its intents with it.
			}
			l.reportVote(v)
		}))
	}
}

func (l *Leader) reportVote(v *capVote) {
	if v.pending == 0 && !v.isReported {
		v.isReported = true
		l.needs.DecideCap(v.bag, func(err error) { v.isReported = err == nil })
	}
}

func (l *Leader) endVote(v *capVote) {
	for _, call := range v.calls {
		l.Links.Withdraw(call, nil)
	}
}

// Stop withdraws the calls of all votes.
func (l *Leader) Stop() {
	for _, v := range l.votes {
		l.endVote(v)
	}
}
