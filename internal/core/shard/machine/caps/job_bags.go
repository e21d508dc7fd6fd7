package caps

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// No bag is both claimed from and capped. From version 5 on, its first claim leaves a lasting mark. Before the catalog
// records a cap, every shard must agree to refuse the bag's claims, which is called a bar. A shard that has marked the bag does not agree.

// MarkedBags bounds the ledger's marks of one space and shape, since jobs may each have a bag. Further marks are records on disk.
const MarkedBags = 1024

type jobBags struct {
	// marks are never changed in place, since a checkpoint may be encoding them.
	marks map[spaceShape][]uint64
	bars  []BarRecord
	// last is known to be marked.
	last store.BagKey
}

type spaceShape struct {
	space uint64
	shape string
}

func markOf(bag store.BagKey) (spaceShape, uint64) {
	signature := bag.Signature()
	return spaceShape{bag.Space(), string(signature.Shape())}, xxhash.Sum64(signature)
}

func (st *State) wasClaimedFrom(bag store.BagKey) bool {
	shape, hash := markOf(bag)
	hashes := st.jobBags.marks[shape]
	_, found := slices.BinarySearch(hashes, hash)
	if !found && len(hashes) >= MarkedBags {
		_, found = st.Store.Get(shape.space, base.NumberedKey(jobBagPrefix, hash))
	}
	return found
}

// NoteClaimed marks a bag that is being claimed from, so that it never gets a cap.
func (st *State) NoteClaimed(bag store.BagKey) {
	j := &st.jobBags
	if bag == j.last || st.Version() < wire.Version5 {
		return
	}
	j.last = bag
	shape, hash := markOf(bag)
	hashes := j.marks[shape]
	switch at, found := slices.BinarySearch(hashes, hash); {
	case found:
	case len(hashes) < MarkedBags:
		j.marks[shape] = slices.Concat(hashes[:at], []uint64{hash}, hashes[at:])
	default: // It may be there already, but a claim must not wait for the disk.
		st.Store.Put(shape.space, base.NumberedKey(jobBagPrefix, hash), nil)
	}
}

// BarClaims keeps only a bag's latest bar, and none for an intent whose outcome has come already.
func (st *State) BarClaims(c *command.BarClaims, _ *command.Decision) command.Outcome {
	j, bag := &st.jobBags, st.Bag(c.Space, wire.Waiting, c.Signature)
	switch {
	case st.Version() < wire.Version6:
		return st.barClaimsForGateway(c)
	case st.Dropped(c.Space):
		return command.SpaceDropped()
	case c.Lifts && st.Version() >= wire.Version7:
		j.endBars(bag, c.After+1)
	case st.wasClaimedFrom(bag):
		return command.Outcome{Status: command.Missed}
	case st.Cap(bag).Serial <= c.After:
		if j.endBars(bag, c.After); !j.isBarred(bag) {
			j.bars = append(j.bars, BarRecord{Bag: string(bag), After: c.After})
		}
	}
	return command.Outcome{Status: command.Done}
}

// barClaimsForGateway follows version 5, in which a gateway named its bars and lifted them.
func (st *State) barClaimsForGateway(c *command.BarClaims) command.Outcome {
	j, bag := &st.jobBags, st.Bag(c.Space, wire.Waiting, c.Signature)
	j.bars = slices.DeleteFunc(j.bars, func(bar BarRecord) bool { return bar.Attempt == c.Attempt })
	switch {
	case st.Dropped(c.Space):
		return command.SpaceDropped()
	case c.Lifts:
	case st.wasClaimedFrom(bag):
		return command.Outcome{Status: command.Missed}
	default:
		j.bars = append(j.bars, BarRecord{Bag: string(bag), After: max(c.After, st.Cap(bag).Serial), Attempt: c.Attempt})
		if !st.spans.HasHadPart(bag) && st.kernel.IsEmpty(bag) { // Such a shard is told of no cap.
			j.endBars(bag, c.After)
		}
	}
	return command.Outcome{Status: command.Done}
}

// Bars returns those in force. The slice is valid until the next command.
func (st *State) Bars() []BarRecord { return st.jobBags.bars }

// endBars removes those that a cap with this serial replaces.
func (j *jobBags) endBars(bag store.BagKey, serial uint64) {
	j.bars = slices.DeleteFunc(j.bars, func(bar BarRecord) bool { return bar.Bag == string(bag) && bar.After < serial })
}

func (j *jobBags) isBarred(bag store.BagKey) bool {
	return slices.ContainsFunc(j.bars, func(bar BarRecord) bool { return bar.Bag == string(bag) })
}

func (st *State) refusesClaims(bag store.BagKey) bool {
	return st.capped(bag) != nil || st.jobBags.isBarred(bag)
}

func (j *jobBags) dropSpace(space uint64) {
	maps.DeleteFunc(j.marks, func(shape spaceShape, _ []uint64) bool { return shape.space == space })
	j.bars = slices.DeleteFunc(j.bars, func(bar BarRecord) bool { return store.BagKey(bar.Bag).Space() == space })
}

// ClaimedBagMarks returns, in order, the marks that are in memory.
func (st *State) ClaimedBagMarks() (records []JobBagsRecord) {
	for shape, hashes := range st.jobBags.marks {
		records = append(records, JobBagsRecord{shape.space, shape.shape, hashes})
	}
	slices.SortFunc(records, func(a, b JobBagsRecord) int {
		return cmp.Or(cmp.Compare(a.Space, b.Space), cmp.Compare(a.Shape, b.Shape))
	})
	return records
}

func (j *jobBags) load(record Saved) {
	*j = jobBags{marks: map[spaceShape][]uint64{}, bars: record.Bars}
	for _, marked := range record.JobBags {
		j.marks[spaceShape{marked.Space, marked.Shape}] = marked.Hashes
	}
}
