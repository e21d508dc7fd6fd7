package session

import (
	"net"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The cluster takes the close of a worker's latest connection for its death, and then gives its claims one lease. A node that
// seems silent may only be behind a slow link, and would see that close. So while the session has claims, it closes no socket
// for silence until it has another connection. It only stops using it. That includes one whose greeting has listed the claims.

// mostLeftOpen bounds those sockets. None stays longer than a silent worker is spared.
const mostLeftOpen = 32

// leaveOpen ends the reads and writes on a socket, and closes it later. If it reports false, the caller must close it.
func (s *Session) leaveOpen(raw net.Conn) bool {
	if s.isShutDown || raw.SetDeadline(time.Unix(0, 1)) != nil {
		return false
	}
	if len(s.leftOpen) == mostLeftOpen {
		_ = s.leftOpen[0].Close()
		s.leftOpen = slices.Delete(s.leftOpen, 0, 1)
	}
	s.leftOpen = append(s.leftOpen, raw)
	time.AfterFunc(limits.SpareTime, func() { _ = raw.Close() }) // It is usually closed by then.
	return true
}

func (s *Session) closeLeftOpen() {
	for _, raw := range s.leftOpen {
		_ = raw.Close() // Nothing on it is awaited.
	}
	s.leftOpen = nil
}

// giveUpGreeting ends the wait for a node's answer to hello.
func (s *Session) giveUpGreeting(raw net.Conn, hello *wire.Hello) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(hello.Claims) == 0 || s.conn != nil || !s.leaveOpen(raw) {
		_ = raw.Close()
	}
}
