package stock

import (
	"container/list"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A loop may keep its unstarted jobs from one request to the next while its gateway renews them. That is a promise to recall
// them once their shard has no free job, which includes a pause, or once more urgent jobs wait. The table's calls tell of both
// (supply.go). A newly required tag recalls them too. Nothing is logged or acknowledged: a renewal lasts under
// two seconds, which bounds the harm of a lost recall. See models/recall.pml and journal/workers/renewed-stock.md.

// keeperLife outlasts a renewal, whose reply may first wait for its reads.
const keeperLife = 3 * time.Second

// recallsPerTick spreads the returns of a whole fleet over most of a second.
var recallsPerTick = threshold.Of(256, 2)

// keeper is a loop that has been promised a recall.
type keeper struct {
	keeperID
	// priority is that of its jobs.
	priority  uint8
	renewedAt time.Duration
}

type keeperID struct {
	client *kernel.Client
	stock  uint32
}

// keepers are those of one shard, in the order of their last renewals.
type keepers struct {
	order  list.List
	places map[keeperID]*list.Element
}

func (ks *keepers) oldest() *keeper { return ks.order.Front().Value.(*keeper) }

func (ks *keepers) remove(place *list.Element) *keeper {
	loop := ks.order.Remove(place).(*keeper)
	delete(ks.places, loop.keeperID)
	return loop
}

func (ks *keepers) recall(place *list.Element) {
	loop := ks.remove(place)
	loop.client.Recall(loop.stock)
}

// Renew reports whether a settle that its shard has answered renews its loop's stock.
func (g *Room) Renew(r *kernel.Request, granted *command.Outcome) bool {
	if r.Stock == 0 || r.Route == nil || r.Name != "" || g.ClusterVersion() < wire.Version6 {
		return false
	}
	s := g.stockTables[r.QueryKey()]
	if s == nil || r.IsNarrow() { // Only renewals use a narrow bag's table.
		s = g.tableWithin(r, g.stocked.Limit/2)
	}
	if s == nil || !s.stocks[r.Shard].hasFreeJobs() || s.requiredTag != "" && s.requiredTag != r.LeaseTerms().Tag {
		return false
	}
	ks, id := &s.stocks[r.Shard].keepers, keeperID{r.Client, r.Stock}
	place := ks.places[id]
	switch {
	case place == nil && granted.Count == 0: // The priority of its jobs is unknown.
		return false
	case place == nil:
		if ks.places == nil {
			ks.places = map[keeperID]*list.Element{}
		}
		place = ks.order.PushBack(&keeper{keeperID: id, priority: granted.Priority})
		ks.places[id] = place
	}
	loop := place.Value.(*keeper)
	if granted.Count > 0 && granted.Priority > loop.priority { // These would wait behind its older jobs.
		ks.remove(place)
		return false
	}
	if loop.renewedAt = g.Env.Now(); granted.Count > 0 {
		loop.priority = granted.Priority
	}
	ks.order.MoveToBack(place)
	return true
}

// hasFreeJobs reports whether a shard has said so, and will say when that ends. k may be nil.
func (k *Stock) hasFreeJobs() bool {
	return k != nil && k.isCounted && (k.counted > 0 || k.urgency.priority > 0)
}

// someTag stands for those of a pattern's many bags, and for a rate. No worker has it, so none of their stocks is renewed.
const someTag = "\x00"

// followTag notes when the table's bags come to require another tag.
func (s *Table) followTag() {
	view := s.room.Cluster.View()
	tag := view.RequiredTag(s.key.Space, s.signature)
	if s.signature == nil && view.RequiresTags(s.key.Space) || view.Rate(s.key.Space, s.signature) > 0 {
		tag = someTag
	}
	if tag != s.requiredTag {
		s.requiredTag, s.tagChangedAt = tag, s.room.Env.Now()
	}
}

// tickKeepers forgets the loops that no longer renew, and recalls the stocks that are wanted.
func (s *Table) tickKeepers() {
	s.followTag()
	left, lapsed := recallsPerTick, s.room.Env.Now()-keeperLife
	for _, k := range s.known {
		ks := &k.keepers
		for ks.order.Len() > 0 && ks.oldest().renewedAt < lapsed {
			ks.remove(ks.order.Front())
		}
		for ; left > 0 && ks.order.Len() > 0 && (!k.hasFreeJobs() || ks.oldest().renewedAt <= s.tagChangedAt); left-- {
			ks.recall(ks.order.Front())
		}
	}
	if urgent := s.MoreUrgent(nil); urgent != nil {
		s.recallFor(&urgent.urgency, left)
	}
}

// recallFor frees up to so many loops for urgent jobs. Each gateway frees one for each of its share of those
// jobs, so that a few do not upset a whole fleet. The loops that have renewed last have the longest queues.
func (s *Table) recallFor(u *urgency, most int) {
	gateways := uint64(max(len(s.room.Cluster.View().Gateways()), 1))
	for _, k := range s.known {
		for place := k.keepers.order.Back(); place != nil && most > 0 && u.recalled*gateways < u.jobs; {
			earlier := place.Prev()
			if place.Value.(*keeper).priority < u.priority {
				k.keepers.recall(place)
				u.recalled, most = u.recalled+1, most-1
			}
			place = earlier
		}
	}
	if most > 0 {
		u.recalled = u.jobs // No further loop is looked for until the next report.
	}
}
