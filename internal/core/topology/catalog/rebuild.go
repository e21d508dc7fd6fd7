package catalog

import (
	"slices"
	"time"
)

// A recovery founds the catalog's own group again, from the newest
// copy. That begins a generation, which is in the high bits of Version. So every copy of the new
// catalog is later than every copy of the old, whatever that went on to do.

const (
	generationShift = 32
	// A generation is a period of the calendar, so that it passes one that all the copies at hand have forgotten.
	// Its low bits are zero, unless release 0.3 made it.
	periodLength, placeBits = 4 * time.Second, 4
	// The periods above lastPeriod, which is in 2042, are left for steps by chance, so that differences of versions fit an int64.
	lastPeriod, mostPeriodsByChance = 1<<(63-generationShift-placeBits) - 1<<22, 1 << 12
	// spaceShift gives each period skippedSpaces IDs, so that generations from one copy share none.
	spaceShift = 24 - placeBits
	// These are more space IDs and epochs than the changes that no copy has heard of can have used.
	skippedSpaces, skippedEpochs = 1 << 24, 1 << 16
)

var firstPeriod = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// Base returns the version before the first of version's generation. It is zero until the first rebuild.
// The catalog's group numbers its entries, terms and replicas from there too.
func Base(version uint64) uint64 { return version >> generationShift << generationShift }

// NextGeneration returns a generation after this copy's, to begin now.
// If the clock is of no use, chance keeps two attempts apart.
func (s *State) NextGeneration(now time.Time, chance uint64) uint64 {
	period := uint64(max(now.Sub(firstPeriod)/periodLength, 0))
	if present := s.Version >> (generationShift + placeBits); period <= present || period > lastPeriod {
		period = present + 1 + chance%mostPeriodsByChance
	}
	return period << placeBits
}

// Rebuilt returns the first version of a later generation, whose own group these nodes must found.
func (s *State) Rebuilt(generation uint64, founders, boots []uint64, clusterVersion uint32) *State {
	next := *s
	next.Version = generation<<generationShift | 1
	next.LastSpace = max(s.LastSpace+skippedSpaces, generation<<spaceShift)
	next.ClusterVersion = max(s.ClusterVersion, clusterVersion)
	next.Groups, next.FounderBoots = slices.Clone(s.Groups), boots
	own := &next.Groups[s.OwnGroup()]
	*own = Group{Voters: founders, Epoch: own.Epoch, Settled: foundedBy(founders)}
	for i := range next.Groups {
		next.Groups[i].Epoch += skippedEpochs
	}
	next.Unconfirmed, next.Vacant = make([]uint32, s.Shards), nil
	for shard := range s.Shards {
		next.Unconfirmed[shard] = shard
	}
	return &next
}

// Founding tells apart two recoveries that have chosen the same generation, since no process takes part in both.
// Copies of a recovered cluster share it. It is zero until the first recovery.
func (s *State) Founding() uint64 {
	if Base(s.Version) == 0 || len(s.FounderBoots) == 0 {
		return 0
	}
	return slices.Max(s.FounderBoots)
}

// The copy may have missed any move. So until a shard's leader has settled it again, any member may hold
// one of its replicas. Only a member's own word rules that out, which lets it leave while some shard is down.

// AwaitsSettle reports whether a group's leader must say when it has reached its Voters.
func (s *State) AwaitsSettle(group uint32) bool {
	_, unconfirmed := slices.BinarySearch(s.Unconfirmed, group)
	return unconfirmed || s.Groups[group].Moving()
}

// MayHoldMore reports whether a member may have replicas that Holding does not count.
func (s *State) MayHoldMore(member *Member) bool {
	return len(s.Unconfirmed) > 0 && !member.GatewayOnly && !slices.Contains(s.Vacant, member.ID)
}

// MayVacate reports whether a Vacate for this member would change anything. It must be one that gets no new replica.
func (s *State) MayVacate(id uint64) bool {
	member := s.Member(id)
	return member != nil && (member.State == Draining || member.State == Removed) && s.MayHoldMore(member) && s.Holding(id) == 0
}

func (s *State) confirm(group uint32) {
	if at, found := slices.BinarySearch(s.Unconfirmed, group); found {
		s.Unconfirmed = slices.Concat(s.Unconfirmed[:at], s.Unconfirmed[at+1:])
	}
	if len(s.Unconfirmed) == 0 {
		s.Vacant = nil
	}
}

func (s *State) vacate(id uint64) {
	if s.MayVacate(id) {
		s.Vacant = append(slices.Clip(s.Vacant), id)
	}
}
