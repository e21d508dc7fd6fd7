package link

// Backlog is the memory of the writes that are held back for shards that answer, or are on their way to them.
// It is safe from any goroutine.
func (l *Links) Backlog() int64 { return l.backlog.Load() }

// AddBacklog counts bytes that the caller holds among the backlog, until it adds their negative.
func (l *Links) AddBacklog(bytes int) { l.backlog.Add(int64(bytes)) }

// StuckBytes is the bytes of tuples held for shards that do not answer, and in stalled calls.
func (l *Links) StuckBytes() int { return l.stuckBytes }

// IsStuck reports whether a shard does not answer.
func (l *Links) IsStuck(shard uint32) bool { return l.stream(shard).isStuck }

// StuckAfter is how long a shard has been silent when it begins to count as stuck.
const StuckAfter = stuckAfter

// AnyIsStuck reports whether some shard does not answer.
func (l *Links) AnyIsStuck() bool { return l.stuckStreams > 0 }

func (l *Links) account(s *stream, bytes, updateBytes int) {
	s.bytes, s.updateBytes = s.bytes+bytes, s.updateBytes+updateBytes
	if s.isStuck {
		l.stuckBytes += bytes + updateBytes
	} else if bytes != 0 {
		l.backlog.Add(int64(bytes))
	}
}

func (l *Links) setStuck(s *stream, stuck bool) {
	if bytes, updateBytes := s.bytes, s.updateBytes; stuck != s.isStuck {
		l.account(s, -bytes, -updateBytes)
		if s.isStuck = stuck; stuck {
			l.stuckStreams++
		} else {
			l.stuckStreams--
		}
		l.account(s, bytes, updateBytes)
	}
}
