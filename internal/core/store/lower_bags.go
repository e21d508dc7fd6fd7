package store

// A search goes through a signature's bags from the highest priority down. A wait for the disk lasts a turn of the loop,
// which is long on a busy node. So the first wait reads the records of all the lower bags too.

// lowerBags are those records. Like any fetch, they only save time.
type lowerBags struct {
	// They were read with the bag `above`, after this checkpoint.
	above   BagKey
	capture uint64
	// keeps are by priority. One is nil if its bag was in memory, or once it has been used.
	keeps []func()
}

// awaitBag makes r wait for the record of k.
func (r *Reader) awaitBag(s *Shard, k BagKey) {
	readings := []reading{s.engine.readValue(s.home.bagKey(k))}
	if r.lower = nil; k.Priority() > 0 {
		r.lower = &lowerBags{above: k, capture: s.savedCapture, keeps: make([]func(), k.Priority())}
	}
	for priority := range k.Priority() {
		if bag := k.At(priority); s.mayBeCold(bag) {
			read, keep := s.engine.readValue(s.home.bagKey(bag)), &r.lower.keeps[priority]
			readings = append(readings, func(v *view) (func(), error) {
				found, err := read(v)
				return func() { *keep = found }, err
			})
		}
	}
	r.await(s.engine, k, 0, inOneGo(readings))
}

// handOver reports whether it has the record of k, and then passes that to the engine. l may be nil.
func (l *lowerBags) handOver(s *Shard, k BagKey) bool {
	if l == nil || l.capture != s.savedCapture {
		return false
	}
	priority := k.Priority()
	if int(priority) >= len(l.keeps) || l.keeps[priority] == nil || l.above.At(priority) != k {
		return false
	}
	l.keeps[priority]()
	l.keeps[priority] = nil
	return true
}
