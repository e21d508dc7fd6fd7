package machine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// No bag is both claimed from and capped. From version 5 on, its first claim leaves a lasting mark. Before the catalog
// records a cap, every shard logs a bar, which fails on a marked bag and otherwise keeps claims away.

// markedBags bounds the ledger's marks of one space and shape, since jobs may each have a bag. Further marks are records on disk.
const markedBags = 1024

type jobBags struct {
	// marks are never changed in place, since a checkpoint may be encoding them.
	marks map[spaceShape][]uint64
	bars  []barRecord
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

func (m *Machine) wasClaimedFrom(bag store.BagKey) bool {
	shape, hash := markOf(bag)
	hashes := m.jobBags.marks[shape]
	_, found := slices.BinarySearch(hashes, hash)
	if !found && len(hashes) >= markedBags {
		_, found = m.store.Get(shape.space, numberedKey(jobBagPrefix, hash))
	}
	return found
}

func (m *Machine) noteClaimed(bag store.BagKey) {
	j := &m.jobBags
	if bag == j.last || m.Version() < wire.Version5 {
		return
	}
	j.last = bag
	shape, hash := markOf(bag)
	hashes := j.marks[shape]
	switch at, found := slices.BinarySearch(hashes, hash); {
	case found:
	case len(hashes) < markedBags:
		j.marks[shape] = slices.Concat(hashes[:at], []uint64{hash}, hashes[at:])
	default: // It may be there already, but a claim must not wait for the disk.
		m.store.Put(shape.space, numberedKey(jobBagPrefix, hash), nil)
	}
}

// noteEarlierClaims goes in order, so that all replicas have the same marks in their ledgers.
func (m *Machine) noteEarlierClaims() {
	var bags []store.BagKey
	for bag := range m.ClaimedBags() {
		if m.Claimed(bag.Plain()) > 0 {
			bags = append(bags, bag)
		}
	}
	for bag := range m.Finished() {
		bags = append(bags, bag)
	}
	slices.Sort(bags)
	for _, bag := range bags {
		m.noteClaimed(bag)
	}
}

// barClaims keeps only a bag's latest bar, and none for an intent whose outcome has come already.
func (m *Machine) barClaims(c *command.BarClaims, _ *command.Decision) command.Outcome {
	j, bag := &m.jobBags, m.bag(c.Space, wire.Waiting, c.Signature)
	switch {
	case m.Version() < wire.Version6:
		return m.barClaimsForGateway(c)
	case m.Dropped(c.Space):
		return command.SpaceDropped()
	case m.wasClaimedFrom(bag):
		return command.Outcome{Status: command.Missed}
	case m.Cap(bag).Serial <= c.After:
		if j.endBars(bag, c.After); !j.isBarred(bag) {
			j.bars = append(j.bars, barRecord{Bag: string(bag), After: c.After})
		}
	}
	return command.Outcome{Status: command.Done}
}

// barClaimsForGateway follows version 5, in which a gateway named its bars and lifted them.
func (m *Machine) barClaimsForGateway(c *command.BarClaims) command.Outcome {
	j, bag := &m.jobBags, m.bag(c.Space, wire.Waiting, c.Signature)
	j.bars = slices.DeleteFunc(j.bars, func(bar barRecord) bool { return bar.Attempt == c.Attempt })
	switch {
	case m.Dropped(c.Space):
		return command.SpaceDropped()
	case c.Lifts:
	case m.wasClaimedFrom(bag):
		return command.Outcome{Status: command.Missed}
	default:
		j.bars = append(j.bars, barRecord{Bag: string(bag), After: max(c.After, m.Cap(bag).Serial), Attempt: c.Attempt})
		if m.Part(c.Space, c.Signature).Epoch == 0 && m.IsEmpty(bag) { // Such a shard is told of no cap.
			j.endBars(bag, c.After)
		}
	}
	return command.Outcome{Status: command.Done}
}

// endBars removes those that a cap with this serial replaces.
func (j *jobBags) endBars(bag store.BagKey, serial uint64) {
	j.bars = slices.DeleteFunc(j.bars, func(bar barRecord) bool { return bar.Bag == string(bag) && bar.After < serial })
}

func (j *jobBags) isBarred(bag store.BagKey) bool {
	return slices.ContainsFunc(j.bars, func(bar barRecord) bool { return bar.Bag == string(bag) })
}

func (m *Machine) refusesClaims(bag store.BagKey) bool {
	return m.capped(bag) != nil || m.jobBags.isBarred(bag)
}

func (j *jobBags) dropSpace(space uint64) {
	maps.DeleteFunc(j.marks, func(shape spaceShape, _ []uint64) bool { return shape.space == space })
	j.bars = slices.DeleteFunc(j.bars, func(bar barRecord) bool { return store.BagKey(bar.Bag).Space() == space })
}

func (j *jobBags) save(record *ledgerRecord) {
	for shape, hashes := range j.marks {
		record.JobBags = append(record.JobBags, jobBagsRecord{shape.space, shape.shape, hashes})
	}
	slices.SortFunc(record.JobBags, func(a, b jobBagsRecord) int {
		return cmp.Or(cmp.Compare(a.Space, b.Space), cmp.Compare(a.Shape, b.Shape))
	})
	record.Bars = slices.Clone(j.bars)
}

func (j *jobBags) load(record *ledgerRecord) {
	*j = jobBags{marks: map[spaceShape][]uint64{}, bars: record.Bars}
	for _, marked := range record.JobBags {
		j.marks[spaceShape{marked.Space, marked.Shape}] = marked.Hashes
	}
}
