package catalog

import "slices"

// When most of the catalog's own replicas are gone, an operator has it founded again from the newest
// copy. That begins a generation, which is in the high bits of Version. So every copy of the new
// catalog is later than every copy of the old, whatever that went on to do.

const (
	generationShift = 32
	// A generation is a count and some chance, so that one of two simultaneous rebuilds prevails.
	generationChanceBits = 16
	// These are more space IDs and epochs than the changes that no copy has heard of can have used.
	skippedSpaces, skippedEpochs = 1 << 24, 1 << 16
)

// Base returns the version before the first of version's generation. It is zero until the first rebuild.
// The catalog's group numbers its entries, terms and replicas from there too.
func Base(version uint64) uint64 { return version >> generationShift << generationShift }

// Rebuilt returns the first version of the next generation, whose own group these nodes must found.
func (s *State) Rebuilt(founders []uint64, chance uint16, clusterVersion uint32) *State {
	const countShift = generationShift + generationChanceBits
	next := *s
	next.Version = (s.Version>>countShift+1)<<countShift | uint64(chance)<<generationShift | 1
	next.LastSpace, next.ClusterVersion = s.LastSpace+skippedSpaces, max(s.ClusterVersion, clusterVersion)
	next.Groups = slices.Clone(s.Groups)
	own := &next.Groups[s.OwnGroup()]
	*own = Group{Voters: founders, Epoch: own.Epoch, Settled: foundedBy(founders)}
	for i := range next.Groups {
		next.Groups[i].Epoch += skippedEpochs
	}
	return &next
}
