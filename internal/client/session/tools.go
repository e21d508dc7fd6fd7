package session

// These serve the commands that are built on the Go library, and need more than it exports.

// Of returns the session of a *shardline.Client, and the name of its space. The library sets it.
var Of func(client any) (s *Session, space string)

// Shards is how many the cluster has.
func (s *Session) Shards() uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shards
}
