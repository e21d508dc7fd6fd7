package link

import "github.com/shardline/shardline/internal/core/threshold"

// Backlog is the bytes of tuples on their way to shards that answer. It is safe
// from any goroutine.
func (l *Links) Backlog() int64 { return l.backlog.Load() }

// AddBacklog counts bytes that the caller holds among the backlog, until it adds their negative.
func (l *Links) AddBacklog(bytes int) { l.backlog.Add(int64(bytes)) }

// StuckBytes is the bytes of tuples held for shards that do not answer, and in stalled calls.
func (l *Links) StuckBytes() int { return l.stuckBytes }

// IsStuck reports whether a shard does not answer.
func (l *Links) IsStuck(shard uint32) bool { return l.stream(shard).isStuck }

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
		s.isStuck = stuck
		l.account(s, bytes, updateBytes)
	}
}

// windowBytes bounds the tuples on their way to one leader. Without it, sending a
// backlog again could take so long that the node lost its leaderships, and had to
// send it again.
var windowBytes = threshold.Of(8<<20, 16<<10)

// offer sends a call, unless it carries tuples and the window is full.
func (l *Links) offer(s *stream, call *Call) {
	if call.bytes > 0 && (len(s.queued) > 0 || s.writtenBytes >= windowBytes) {
		s.queued = append(s.queued, call)
	} else {
		l.admit(s, call)
	}
}

func (l *Links) admit(s *stream, call *Call) {
	call.written, call.isInWindow, s.writtenBytes = true, true, s.writtenBytes+call.bytes
	l.write(s, call)
}

func (c *Call) leaveWindow() {
	if c.isInWindow {
		c.isInWindow, c.stream.writtenBytes = false, c.stream.writtenBytes-c.bytes
	}
}

func (l *Links) openWindow(s *stream) {
	for len(s.queued) > 0 && s.writtenBytes < windowBytes {
		if call := s.queued[0]; call.Waiting() {
			l.admit(s, call)
		}
		s.queued[0], s.queued = nil, s.queued[1:]
	}
}
