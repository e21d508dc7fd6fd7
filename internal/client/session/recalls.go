package session

// recalls are the callbacks of the loops whose stocks a node may recall, by their numbers.
type recalls struct {
	last      uint32
	callbacks map[uint32]func()
}

// WatchRecalls returns a number for a loop's [wire.Request.Stock]. Until stop is called, recall runs
// on the connection's reader whenever a node recalls that stock, so it must not block.
func (s *Session) WatchRecalls(recall func()) (stock uint32, stop func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := &s.recalls
	if r.callbacks == nil {
		r.callbacks = map[uint32]func(){}
	}
	r.last = max(r.last+1, 1)
	stock, r.callbacks[r.last] = r.last, recall
	return stock, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(r.callbacks, stock)
	}
}
