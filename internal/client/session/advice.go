package session

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// trialWait is how long a node that the session is advised to use gets to answer.
const trialWait = 5 * time.Second

var errAdvised = errors.New("the node advised another")

// machineName lets the cluster send one machine's clients to one node.
var machineName = sync.OnceValue(func() string {
	name, _ := os.Hostname() // machines without a name count as one
	return cmp.Or(name, "unnamed")
})

// heed takes in a node's advice.
func (s *Session) heed(reply *wire.Reply) {
	s.learn(reply.Addrs)
	if reply.Redirect {
		go s.moveTo(reply.Addrs[0], s.conn, s.numberedHello())
	}
}

// greeted is a connection that a node has accepted, and that the session does not use yet.
type greeted struct {
	conn    *connection
	welcome *wire.Welcome
}

// moveTo leaves conn for the node at addr, but only once that has accepted this client. So advice that cannot be
// followed costs no request any time. The greeting lists no claims, or its end would count as the worker's death.
func (s *Session) moveTo(addr string, conn *connection, hello wire.Hello) {
	next, welcome, err := s.open(context.Background(), addr, &hello, trialWait)
	if err != nil {
		return
	}
	s.mu.Lock()
	moving := s.conn == conn && s.err == nil && welcome.Cluster == s.cluster && s.moves.next == nil
	if moving {
		s.prefer([]string{addr}) // the node that it leaves stays last, since both may be cut off
		s.moves.next = &greeted{next, welcome}
	}
	s.mu.Unlock()
	if moving {
		s.drop(conn, errAdvised)
	} else {
		_ = next.raw.Close()
	}
}

// adoptAdvised returns the connection that moveTo has made, or nil.
func (s *Session) adoptAdvised(ctx context.Context) *connection {
	s.mu.Lock()
	defer s.unlockAndFlushLater()
	next := s.moves.next
	if s.moves.next = nil; next == nil {
		return nil
	}
	s.nextAddr()
	if ctx.Err() != nil || s.adopt(next.conn, next.welcome, false, slices.Collect(maps.Keys(s.claims))) != nil {
		_ = next.conn.raw.Close()
		return nil
	}
	return next.conn
}

// wouldServe greets the node at addr on a connection of its own, and hangs up.
func (s *Session) wouldServe(addr string, hello wire.Hello, wait time.Duration) bool {
	trial, welcome, err := s.open(context.Background(), addr, &hello, wait)
	if err != nil {
		return false
	}
	_ = trial.raw.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	return welcome.Cluster == s.cluster
}
