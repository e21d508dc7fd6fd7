package catalog

// Unreplicated counts the groups that have never had all their replicas. Only a cluster
// that is being restored has any: it starts as one node that holds everything.
func (s *State) Unreplicated() (count int) {
	for i := range s.Groups {
		if len(s.Groups[i].Settled.Replicas) < s.Replicas && s.BaseOf(uint32(i)) == 0 {
			count++
		}
	}
	return count
}
