package caps

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// liftOrphanBars ends the bars whose intents a recovery has taken back, since no cap will come to end them.
// A serial is at least the version of the catalog that gave it, so a catalog past that serial has had the intent.
func (l *Leader) liftOrphanBars() {
	view := l.Links.View()
	if view == nil || l.Machine.Version() < wire.Version7 {
		return
	}
	for _, bar := range l.Machine.Caps.Bars() {
		key := store.BagKey(bar.Bag)
		bag := command.Bag{Space: key.Space(), Signature: key.Signature()}
		record := view.BagRecord(bag.Space, bag.Signature)
		isOrphan := view.Version > bar.After+1 && !record.Intent.IsOpen() && record.Cap.Serial <= bar.After
		if _, exists := view.SpaceByID(bag.Space); exists && isOrphan && !l.Holds(command.KindBarClaims) {
			l.ProposeOwn(&command.BarClaims{Bag: bag, After: bar.After, Lifts: true})
		}
	}
}
