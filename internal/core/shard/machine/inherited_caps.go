package machine

import (
	"math"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Sums and best tuples go from bag to bag of a family as floats come, and take their cap along. A bag that has got its cap
// in this way has the same Serial as the bag that it came from.

func areAlike(a, b store.BagKey) bool {
	return a.Space() == b.Space() && rule.AreAlike(a.Signature(), b.Signature(), math.MaxUint64)
}

// mayBecome reports whether sums can go from one bag to another. Ints become floats, and never the reverse.
func mayBecome(from, to store.BagKey) bool {
	return areAlike(from, to) && rule.FieldsOf(from.Signature(), tuple.Float)&^rule.FieldsOf(to.Signature(), tuple.Float) == 0
}

// inheritCap comes before an update with Numbers stores a tuple in a bag. It leaves alone one that may hold other tuples, since nobody has agreed to lose those.
func (m *Machine) inheritCap(bag store.BagKey) {
	if len(m.caps.byBag) == 0 || m.Version() < wire.Version5 {
		return
	}
	if bag = bag.Plain(); m.Cap(bag).Serial != 0 || !m.IsEmpty(bag) || m.IsOfWideBag(bag) || m.HasJobs(bag) {
		return
	}
	for _, other := range m.CappedBags() {
		if mayBecome(other, bag) && m.Cap(other).Keep > 0 {
			m.setCap(&command.SetCap{Bag: command.Bag{Space: bag.Space(), Signature: bag.Signature()}, Cap: m.Cap(other)})
			return
		}
	}
}

// easeInheritedCaps follows the change of a bag's cap. Those that share it are lifted or raised too.
// Any other change lifts theirs, since the user has agreed to lose only this bag's tuples.
func (m *Machine) easeInheritedCaps(bag store.BagKey, before, now command.Cap) {
	isEased := now.Keep == 0 || now.Keep >= before.Keep && now.Field == before.Field && now.Lowest == before.Lowest
	if before.Keep == 0 || m.Version() < wire.Version5 {
		return
	}
	if !isEased {
		now = command.Cap{Serial: now.Serial}
	}
	for _, other := range m.CappedBags() {
		if mayBecome(bag, other) && m.Cap(other) == before {
			m.setCap(&command.SetCap{Bag: command.Bag{Space: other.Space(), Signature: other.Signature()}, Cap: now})
		}
	}
}
