package store

// appendPrecut does what Append does, by way of Precuts.
func appendPrecut(s *Shard, k BagKey, count int, batch []byte) (first uint64) {
	first = s.Bag(k).Tail
	for i, piece := range s.Precut(count, batch) {
		if at := s.AppendPrecut(k, &piece); i == 0 {
			first = at
		}
	}
	return first
}
