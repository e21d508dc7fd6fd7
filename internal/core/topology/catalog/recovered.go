package catalog

// lossTerm is half of a generation's terms.
const lossTerm = 1 << (generationShift - 1)

// EndsGeneration reports whether release 0.3 took the catalog's group to this term when it accepted a loss. Such
// a group must take no change. Unless its log has named a Successor, it needs a recovery.
func EndsGeneration(term uint64) bool { return term-Base(term) >= lossTerm }

// BaseOf returns the number above which a group was last founded again, or zero.
func (s *State) BaseOf(group uint32) uint64 {
	switch {
	case group == s.OwnGroup():
		return Base(s.Version)
	case int(group) < len(s.Bases):
		return s.Bases[group]
	}
	return 0
}

// MayServe reports whether a shard with this many voters may answer requests. A recovery leaves it with one.
// No write may rest on that disk alone, so the shard waits until it has a majority of its usual replicas.
func (s *State) MayServe(shard uint32, voters int) bool {
	return s.BaseOf(shard) == 0 || voters > s.Replicas/2
}

// AwaitingCopies counts the shards that are not known to have enough voters again since a recovery.
func (s *State) AwaitingCopies() (count int) {
	for shard := range s.Bases {
		if !s.MayServe(uint32(shard), len(s.Groups[shard].Settled.Replicas)) {
			count++
		}
	}
	return count
}

// FollowsRebuild reports whether a space surely got its ID after the last rebuild, which every recovery includes.
// That is unsure if the generation's IDs do not start well above those of a restored backup and of the clock.
func (s *State) FollowsRebuild(space uint64) bool {
	const centuryOfIDs = 1 << 42
	generation := s.Version >> generationShift
	first, clock := generation<<spaceShift, generation>>placeBits*uint64(periodLength.Milliseconds())
	return first > s.SpaceLead+centuryOfIDs && space >= first+clock
}
