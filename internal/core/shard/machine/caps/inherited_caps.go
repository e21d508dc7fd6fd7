package caps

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

// InheritCap comes before an update with Numbers stores a tuple in a bag. It leaves alone one that may hold other tuples, since nobody has agreed to lose those.
func (st *State) InheritCap(bag store.BagKey) {
	if len(st.byBag) == 0 || st.Version() < wire.Version5 {
		return
	}
	if bag = bag.Plain(); st.Cap(bag).Serial != 0 || !st.kernel.IsEmpty(bag) || st.spans.IsOfWideBag(bag) || st.HasJobs(bag) {
		return
	}
	for _, other := range st.CappedBags() {
		if mayBecome(other, bag) && st.Cap(other).Keep > 0 {
			st.Set(&command.SetCap{Bag: command.Bag{Space: bag.Space(), Signature: bag.Signature()}, Cap: st.Cap(other)})
			return
		}
	}
}

// easeInheritedCaps follows the change of a bag's cap. Those that share it are lifted or raised too.
// Any other change lifts theirs, since the user has agreed to lose only this bag's tuples.
func (st *State) easeInheritedCaps(bag store.BagKey, before, now command.Cap) {
	isEased := now.Keep == 0 || now.Keep >= before.Keep && now.Field == before.Field && now.Lowest == before.Lowest
	if before.Keep == 0 || st.Version() < wire.Version5 {
		return
	}
	if !isEased {
		now = command.Cap{Serial: now.Serial}
	}
	for _, other := range st.CappedBags() {
		if mayBecome(bag, other) && st.Cap(other) == before {
			st.Set(&command.SetCap{Bag: command.Bag{Space: other.Space(), Signature: other.Signature()}, Cap: now})
		}
	}
}
