package session

// Leave has the session go on at another node, if it knows one. It is for a command that failed
// because of what this node cannot reach. Outstanding requests are sent again.
func (s *Session) Leave() {
	s.mu.Lock()
	conn, alone := s.conn, len(s.addrs) < 2
	s.mu.Unlock()
	if conn != nil && !alone {
		s.drop(conn, errMoved)
	}
}
