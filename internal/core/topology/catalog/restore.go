package catalog

// Unreplicated counts the groups that have never had all their replicas. Only a cluster
// that is being restored has any: it starts as one node that holds everything.
func (s *State) Unreplicated() (count int) {
	for i := range s.Groups {
		rebuilt := uint32(i) == s.OwnGroup() && Base(s.Version) != 0 // It may have had too few nodes to found it.
		if len(s.Groups[i].Settled.Replicas) < s.Replicas && !rebuilt {
			count++
		}
	}
	return count
}
