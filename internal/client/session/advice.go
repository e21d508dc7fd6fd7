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
	ctx, cancel := context.WithTimeout(context.Background(), trialWait)
	defer cancel()
	trial, welcome, err := s.open(ctx, addr, &hello)
	if err != nil {
		return
	}
	_ = trial.raw.Close()
	s.mu.Lock()
	moving := s.conn == conn && s.err == nil && welcome.Cluster == s.cluster
	if moving {
		s.prefer([]string{addr}) // the node that it leaves stays last, since both may be cut off
	}
	s.mu.Unlock()
	if moving {
		s.drop(conn, errAdvised)
	}
}
