package leader

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// Every replica keeps claimed jobs and the records of requests in memory, and a follower cannot
// refuse an entry. So leaders bound both, by what all the replicas on their own node hold: past
// its share, claims are refused and records go to the store.

// The shares of Host.MemoryBytes, as divisors.
const claimsShare, recordsShare = 3, 8

// Beyond the claims' share there is 1/reservesShare more, so that one space cannot stop the others. A space may
// have 1/spaceReserve of what is left of that on this node, or one batch.
const reservesShare, spaceReserve = 4, 8

// One Spill moves about this much, so that applying it holds the loop only briefly.
var spilledRecords, spilledBytes = threshold.Of(8192, 4), 16 << 20

// spillAfter spares the records that their clients are about to replace, unless memory is far past its share.
const spillAfter = time.Second

type memoryWatch struct {
	// replicas are all that are open on this node.
	replicas    []*replica
	recordBytes int
	// takenBytes is the size of the heavy takes since recordBytes was measured.
	takenBytes int
	claimsFull bool
	// claimBytes, and spaceClaims while claimsFull is set, are measured at each tick, and grow with each grant.
	claimBytes  int
	spaceClaims map[uint64]int
	// heldBefore is the least that each space has held since the share became full.
	heldBefore map[uint64]int
	// excessBytes is what was past the share at the last tick, and had not come out of the reserve. A burst
	// of claims can get there between two ticks, and that must not use up the reserve of the others.
	excessBytes int

	spills uint32
}

func (h *Host) memoryBytes() int { return int(cmp.Or(h.MemoryBytes, 1<<30)) }

// RecordBytes is the memory that records of requests took at the last Tick.
func (h *Host) RecordBytes() int { return h.memory.recordBytes }

// ClaimBytes is the memory that claims take.
func (h *Host) ClaimBytes() int { return h.memory.claimBytes }

// hasRoomForStock keeps the last eighth of the claims' share for jobs that can start at once. Otherwise
// some workers would hold jobs in stock while the idle slots of others are refused.
func (h *Host) hasRoomForStock() bool {
	share := h.memoryBytes() / claimsShare
	return h.memory.claimBytes < share-share/8
}

func (h *Host) watchMemory() {
	claims, records := 0, 0
	for _, r := range h.memory.replicas {
		claims, records = claims+r.machine.ClaimedBytes(), records+r.machine.Requests.RecordBytes()
	}
	h.memory.recordBytes, h.memory.takenBytes = records, 0
	h.memory.claimBytes, h.memory.spaceClaims = claims, nil
	h.memory.claimsFull = claims >= h.memoryBytes()/claimsShare
	if h.memory.claimsFull {
		h.measureSpaces()
	} else {
		h.memory.heldBefore = nil
	}
	switch share := h.memoryBytes() / recordsShare; {
	case len(h.leaders) == 0:
	case records > share+share/2:
		h.spillRecords(records/len(h.memory.replicas), 0)
	case records > threshold.Of(share, 0):
		h.spillRecords(records/len(h.memory.replicas), spillAfter)
	}
}

func (h *Host) measureSpaces() {
	m := &h.memory
	m.spaceClaims = map[uint64]int{}
	for _, r := range m.replicas {
		r.machine.AddClaimedBytes(m.spaceClaims)
	}
	if m.heldBefore == nil {
		m.heldBefore = maps.Clone(m.spaceClaims)
	}
	for space, before := range m.heldBefore {
		m.heldBefore[space] = min(before, m.spaceClaims[space])
	}
	grown, most := 0, 0
	for space, held := range m.spaceClaims {
		grown, most = grown+held-m.heldBefore[space], max(most, held-m.heldBefore[space])
	}
	// A burst may still have been on its way through the log when the share became full. So the
	// space that has grown most counts only with what the reserve gives to one space.
	share := h.memoryBytes() / claimsShare
	fromReserve := grown - most + min(most, share/reservesShare/spaceReserve)
	m.excessBytes = max(m.claimBytes-share-fromReserve, 0)
}

// spillRecords picks the fullest shard that may spill now, unless that holds much less than the average.
func (h *Host) spillRecords(averageBytes int, age time.Duration) {
	weight := func(l *leader) int {
		if l.now() < l.nextSpill {
			return 0
		}
		return l.machine.Requests.RecordBytes()
	}
	l := slices.MaxFunc(h.leaders, func(a, b *leader) int { return cmp.Compare(weight(a), weight(b)) })
	if weight(l) > averageBytes/2 {
		l.spill(age)
	}
}

// spill moves some of the records of this age to the store.
func (l *leader) spill(age time.Duration) {
	h := l.host
	l.takenBytes = 0
	parts := l.spillParts()
	h.memory.spills++
	l.nextSpill = l.now() + max(age/time.Duration(2*parts), 2*env.TickInterval)
	before := h.node.Links.Clock.Now() - uint64(age.Milliseconds())
	if age == 0 { // even those whose stamps are ahead
		before += uint64(limits.StampLead.Milliseconds())
	}
	l.proposeOwn(&command.Spill{Before: before, Part: h.memory.spills % parts, Parts: parts})
}

func (l *leader) spillParts() uint32 {
	return uint32(1 + max(l.machine.Requests.RecordCount()/spilledRecords, l.machine.Requests.RecordBytes()/spilledBytes))
}

// keepRoomForRecord follows a take of so many bytes, which its record will keep. Large takes can fill
// memory between two ticks, so the Spill that makes room is logged among them.
func (l *leader) keepRoomForRecord(bytes int) {
	h := l.host
	h.memory.takenBytes, l.takenBytes = h.memory.takenBytes+bytes, l.takenBytes+bytes
	share := h.memoryBytes() / recordsShare
	if h.memory.recordBytes+h.memory.takenBytes > share && l.takenBytes > share/len(h.memory.replicas)/2 {
		l.spill(0)
	}
}

// useReserve reports whether a space may claim more although the share is full, and then counts that.
func (h *Host) useReserve(space uint64, bytes int) bool {
	m, share := &h.memory, h.memoryBytes()/claimsShare
	held := m.spaceClaims[space]
	reserve := (share + share/reservesShare + m.excessBytes - m.claimBytes) / spaceReserve
	fits := held+bytes <= reserve || held == 0 && reserve > 0
	if fits {
		m.spaceClaims[space], m.claimBytes = held+bytes, m.claimBytes+bytes
	}
	return fits
}
