package session

import "time"

// ClusterClock returns the time by the cluster's clock, which requests' stamps give in milliseconds.
func (s *Session) ClusterClock() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Duration(s.stamps.heard)*time.Millisecond + now() - s.stamps.heardAt
}
