package server

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/shardline/shardline/internal/server/auth"
)

const (
	// A busy node begins handshakesPerCore of its clients' TLS handshakes a second for each core (journal/crowds.md).
	handshakesPerCore = 140
	// It may save up savedSeconds of that pace, so that the clients of a lost node wait only if they are a crowd.
	savedSeconds = 3
)

var errAbandoned = errors.New("the client gave up while it waited")

// handshakeQueue has TLS handshakes take turns, so that a crowd of them leaves the cores to the loop.
type handshakeQueue struct {
	turns *semaphore.Weighted
	// perSecond gives the pace, or zero while there is no need for one.
	perSecond func() int
	pace      *rate.Limiter
}

func newHandshakeQueue(perSecond func() int) *handshakeQueue {
	most := handshakesPerCore * processors
	return &handshakeQueue{turns: semaphore.NewWeighted(int64(parallelism())), perSecond: perSecond, pace: rate.NewLimiter(rate.Limit(most), savedSeconds*most)}
}

func unpaced() int { return 0 }

func (s *server) clientHandshakeRate() int {
	view := s.loop.node.Cluster().View()
	if view == nil || !s.loop.isBusy() {
		return 0
	}
	return max(handshakesPerCore*processors/max(view.MembersBeside(s.config.Node.Addr), 1), 1)
}

// await returns when a handshake may begin. Those whose clients have gone use none of the pace.
func (q *handshakeQueue) await(ctx context.Context, isAbandoned func() bool) (endTurn func(), err error) {
	if err := q.turns.Acquire(ctx, 1); err != nil {
		return func() {}, err
	}
	endTurn = sync.OnceFunc(func() { q.turns.Release(1) })
	if isAbandoned() {
		return endTurn, errAbandoned
	}
	if perSecond := q.perSecond(); perSecond > 0 {
		q.pace.SetLimit(rate.Limit(perSecond))
		q.pace.SetBurst(savedSeconds * perSecond)
		err = q.pace.Wait(ctx)
	}
	return endTurn, err
}

// handshake holds a turn only from reading the client's hello to answering it. That
// is where the cost is, and it involves no waiting for a slow or silent client.
func (ln *listener) handshake(v *visitor) (*tls.ConnectionState, error) {
	endTurn := func() {}
	defer func() { endTurn() }()
	secure := v.Secure(tls.Server, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
		config, queue := ln.credentials.Load().ForClients, ln.clientHandshakes
		if slices.Contains(hello.SupportedProtos, auth.PeerProtocol) {
			config, queue = ln.credentials.Load().ForPeers, ln.peerHandshakes
		}
		endTurn, err = queue.await(ln.ctx, v.Abandoned)
		v.BeforeWrite(endTurn)
		return config, err
	}})
	if err := secure.Handshake(); err != nil {
		return nil, err
	}
	return new(secure.ConnectionState()), nil
}
