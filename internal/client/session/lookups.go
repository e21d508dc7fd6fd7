package session

import "context"

// shareLookUp spares the node the several look-ups with which a worker's goroutines begin. Only a success is shared, since a
// refusal may be older than this call. The node's own sessions share none, since each HTTP caller must hear of a cut-off.
func (s *Session) shareLookUp(ctx context.Context, name string) (uint64, error) {
	s.mu.Lock()
	first, isUnderWay := s.lookUps[name]
	if !isUnderWay && !s.config.InProcess {
		first = make(chan struct{})
		s.lookUps[name] = first
		defer func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.lookUps, name)
			close(first)
		}()
	}
	s.mu.Unlock()
	if isUnderWay {
		select {
		case <-first:
		case <-ctx.Done():
		}
	}
	s.mu.Lock()
	id, isKnown := s.spaces[name]
	s.mu.Unlock()
	if isKnown {
		return id, nil
	}
	return s.LookUpSpace(ctx, name)
}
