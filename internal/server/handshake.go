package server

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/server/auth"
)

// maxWaitingHandshakes leaves room among the strangers for those of other queues.
const maxWaitingHandshakes = maxStrangers - 1024

var errNoTurn = errors.New("the handshake got no turn in time")

// handshakeQueues keep a crowd of new clients from holding up peers, health checks, or clients that have lost their node.
// The last have requests and claims at stake, so they keep no pace.
type handshakeQueues struct{ peers, web, returning, newcomers *handshakeQueue }

func newHandshakeQueues(cores func() float64) handshakeQueues {
	paced := func() *handshakeQueue { return newHandshakeQueue(&handshakePace{cores: cores, clock: threadTime}) }
	return handshakeQueues{peers: newHandshakeQueue(nil), web: paced(), returning: newHandshakeQueue(nil), newcomers: paced()}
}

func (qs *handshakeQueues) queueFor(hello *tls.ClientHelloInfo) *handshakeQueue {
	const preSharedKey = 41 // the extension with which TLS 1.3 resumes a session
	switch {
	case slices.Contains(hello.SupportedProtos, auth.PeerProtocol):
		return qs.peers
	case len(hello.SupportedProtos) > 0:
		return qs.web
	case slices.Contains(hello.Extensions, preSharedKey):
		return qs.returning
	default:
		return qs.newcomers
	}
}

// handshakeQueue has TLS handshakes take turns, so that a crowd of them leaves the cores to the loop.
type handshakeQueue struct {
	waiting atomic.Int32
	turns   *semaphore.Weighted
	pace    *handshakePace
}

func newHandshakeQueue(pace *handshakePace) *handshakeQueue {
	return &handshakeQueue{turns: semaphore.NewWeighted(int64(parallelism())), pace: pace}
}

// await returns when a handshake may begin. Those whose clients have gone, or are about to, use none of the pace.
// The same goroutine must end the turn.
func (q *handshakeQueue) await(ctx context.Context, isAbandoned func() bool) (endTurn func(), err error) {
	began := time.Now()
	defer q.waiting.Add(-1)
	if q.waiting.Add(1) > maxWaitingHandshakes || q.turns.Acquire(ctx, 1) != nil {
		return func() {}, errNoTurn
	}
	if q.pace.wait(ctx); ctx.Err() != nil || isAbandoned() || time.Since(began) > limits.HandshakeTime {
		q.turns.Release(1)
		return func() {}, errNoTurn
	}
	pay := q.pace.begin()
	return sync.OnceFunc(func() {
		pay()
		q.turns.Release(1)
	}), nil
}

// handshake holds a turn only from reading the client's hello to answering it. That
// is where the cost is, and it involves no waiting for a slow or silent client.
func (ln *listener) handshake(v *visitor) (*tls.ConnectionState, error) {
	endTurn := func() {}
	defer func() { endTurn() }()
	secure := v.Secure(tls.Server, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
		config, queue := ln.credentials.Load().ForClients, ln.handshakes.queueFor(hello)
		if queue == ln.handshakes.peers {
			config = ln.credentials.Load().ForPeers
		}
		stopSigns := showLife(v.WriteEarly)
		endTurn, err = queue.await(ln.ctx, v.Abandoned)
		if stopSigns(err != nil); err != nil {
			v.Close() // An alert would call it an internal error.
			return nil, err
		}
		v.BeforeWrite(endTurn)
		return config, hello.Conn.SetDeadline(time.Now().Add(limits.HandshakeTime))
	}})
	if err := secure.Handshake(); err != nil {
		return nil, err
	}
	return new(secure.ConnectionState()), nil
}
