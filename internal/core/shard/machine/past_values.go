package machine

import (
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A bag's tallies know only its types and first field. From version 3 on, a shard also keeps two proofs that a
// pattern with later values or ranges has had a job: that very pattern has claimed one, or it has a single later
// value, which a finished job had. What is left out for want of room makes the past unknown, and never wrong.

const (
	// claimingPatterns is how many patterns are kept. The oldest makes room.
	claimingPatterns = 1024
	// valuesPerField is how many values of one field are kept, and pastValuesKept how many in all.
	valuesPerField, pastValuesKept = 64, 1 << 16
	// From version 5 on, a field goes on to mostValuesPerField while fewer than pastValuesKept are kept. Those only
	// prove that a value was there. The first values of all fields have as much room again.
	mostValuesPerField = 2048
	// missedValue is no value's hash. In a list it stands for those of jobs that finished without being noted.
	missedValue = 0
)

// pastValues is part of the ledger.
type pastValues struct {
	// patterns has hashes of patterns with their spaces, oldest first.
	patterns []uint64
	// fields has sorted hashes of the values of each later field of a tallied bag's finished jobs. count adds them up.
	fields map[store.BagKey][][]uint32
	count  int
}

func hashPattern(space uint64, pattern *tuple.Pattern) uint64 {
	var scratch [128]byte
	return xxhash.Sum64(tuple.AppendFields(binary.BigEndian.AppendUint64(scratch[:0], space), pattern.Fields))
}

func hashValue(value *tuple.Field) uint32 {
	var scratch [64]byte
	return max(uint32(xxhash.Sum64(value.AppendKey(scratch[:0]))), missedValue+1)
}

// noteClaimingPattern is for a pattern that has just claimed a job.
func (m *Machine) noteClaimingPattern(space uint64, encoded []byte) {
	p, pattern := &m.ledger.past, m.target(space, encoded).pattern
	if !pattern.Selective() || m.Version() < wire.Version3 {
		return
	}
	if hash := hashPattern(space, pattern); !slices.Contains(p.patterns, hash) {
		p.patterns = append(p.patterns[max(len(p.patterns)+1-claimingPatterns, 0):], hash)
	}
}

// noteFinishedValues is for claims that a bag's tally has just counted. It reads no job once all the bag's fields have many values.
func (m *Machine) noteFinishedValues(bag store.BagKey, claims []*Claim) {
	p := &m.ledger.past
	if m.Version() < wire.Version3 || len(bag.Signature().Shape()) <= 2 { // there is no later field
		return
	}
	var scratch [8]tuple.Field
	known, most, takesValue := p.fields[bag], pastValuesKept, hasRoom
	if m.Version() >= wire.Version5 {
		most, takesValue = 2*pastValuesKept, func(values []uint32) bool {
			return hasRoom(values) || len(values) < mostValuesPerField && p.count < pastValuesKept
		}
	}
	for _, claim := range claims {
		if known != nil && !slices.ContainsFunc(known, takesValue) {
			return
		}
		if p.count >= most {
			p.noteMissed(known)
			return
		}
		fields, _, _ := tuple.Read(claim.Tuple, scratch[:0]) // it was checked when it was stored
		if known == nil {
			known = make([][]uint32, len(fields)-1)
			p.fields[bag] = known
			if m.ledger.finished[bag] > uint64(len(claims)) {
				p.noteMissed(known)
			}
		}
		for i := range known {
			if takesValue(known[i]) {
				p.add(&known[i], hashValue(&fields[1+i]))
			}
		}
	}
}

func (p *pastValues) noteMissed(known [][]uint32) {
	for i := range known {
		p.add(&known[i], missedValue)
	}
}

func (p *pastValues) add(values *[]uint32, hash uint32) {
	if at, found := slices.BinarySearch(*values, hash); !found {
		*values = slices.Insert(slices.Clip(*values), at, hash) // a checkpoint may be reading the old list
		p.count++
	}
}

func hasRoom(values []uint32) bool { return len(values) < valuesPerField }

// hasClaimed reports whether this very pattern has claimed a job.
func (p *pastValues) hasClaimed(space uint64, pattern *tuple.Pattern) bool {
	return pattern.Selective() && slices.Contains(p.patterns, hashPattern(space, pattern))
}

// ofFinished says whether a match has finished in a bag that has had jobs.
func (p *pastValues) ofFinished(bag store.BagKey, pattern *tuple.Pattern) uint8 {
	later := pattern.Bound &^ 1
	if !pattern.Selective() {
		return wire.PastSome
	}
	if len(pattern.LaterRanges()) > 0 || bits.OnesCount64(later) > 1 || p.fields[bag] == nil {
		return wire.PastUnknown
	}
	field := bits.TrailingZeros64(later)
	switch values := p.fields[bag][field-1]; {
	case slices.Contains(values, hashValue(&pattern.Fields[field])):
		return wire.PastSome
	case hasRoom(values) && !slices.Contains(values, missedValue):
		return wire.PastNone
	default:
		return wire.PastUnknown
	}
}

func (p *pastValues) dropSpace(space uint64) {
	maps.DeleteFunc(p.fields, func(bag store.BagKey, _ [][]uint32) bool { return bag.Space() == space })
	p.recount()
}

func (p *pastValues) recount() {
	p.count = 0
	for _, known := range p.fields {
		for _, values := range known {
			p.count += len(values)
		}
	}
}

func (p *pastValues) save(record *ledgerRecord) {
	record.ClaimingPatterns = slices.Clone(p.patterns)
	for bag, known := range p.fields {
		record.FinishedValues = append(record.FinishedValues, bagValues{string(bag), slices.Clone(known)})
	}
}

func (p *pastValues) load(record *ledgerRecord) {
	p.patterns, p.fields = record.ClaimingPatterns, map[store.BagKey][][]uint32{}
	for _, bag := range record.FinishedValues {
		p.fields[store.BagKey(bag.Bag)] = bag.Fields
	}
	p.recount()
}
