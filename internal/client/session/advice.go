package session

import (
	"cmp"
	"context"
	"errors"
	"os"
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
		go s.moveTo(reply.Addrs[0], s.conn, s.hello())
	}
}

// moveTo leaves conn for the node at addr, but only after a trial has shown that it would serve this
// client. So advice that cannot be followed costs no request any time, and no claim its lease.
func (s *Session) moveTo(addr string, conn *connection, hello wire.Hello) {
	if !s.wouldServe(addr, hello, trialWait) {
		return
	}
	s.mu.Lock()
	moving := s.conn == conn && s.err == nil
	if moving {
		s.prefer([]string{addr}) // the node that it leaves stays last, since both may be cut off
	}
	s.mu.Unlock()
	if moving {
		s.drop(conn, errAdvised)
	}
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
