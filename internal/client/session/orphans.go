package session

// An HTTP request that ended with an unknown outcome keeps its slot until its shard answers. All of a token's callers
// share a few sessions, so the tries for one stopped shard would take the slots of those for every other.

// dropOrphans frees the slots of the requests that their callers have given up, if the session serves other hosts.
// Those callers have been told that the outcome is unknown, and learn it by a repeat. The node ends each
// request when its slot is used again, and a claim that it may have won runs out.
func (s *Session) dropOrphans() {
	if !s.config.InProcess {
		return
	}
	for _, c := range s.slots {
		if c.busy && c.orphan && c.cause != nil {
			s.end(c, c.cause)
		}
	}
}
