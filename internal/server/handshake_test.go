package server

import (
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/connfile"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/server/auth"
)

const testCores = 4

// greetCrowd queues a crowd at a node that has other work for some of its cores. It returns how many got a turn, and by when.
func greetCrowd(t *testing.T, crowd int, busyCores time.Duration, isAbandoned func() bool) (greeted int, took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		pace := newHandshakePace(func() float64 { return testCores }, func() time.Duration { return busyCores * time.Since(began) })
		queue := newHandshakeQueue(pace.wait)
		var all sync.WaitGroup
		var count atomic.Int32
		for range crowd {
			all.Go(func() {
				endTurn, err := queue.await(t.Context(), isAbandoned)
				if endTurn(); err == nil {
					count.Add(1)
				}
			})
		}
		all.Wait()
		greeted, took = int(count.Load()), time.Since(began)
	})
	return greeted, took
}

func TestHandshakesKeepAPaceThatFollowsTheSpareCores(t *testing.T) {
	const least, saved = handshakesPerCore * testCores, savedSeconds * handshakesPerCore * testCores
	stays := func() bool { return false }
	_, took := greetCrowd(t, saved, testCores, stays)
	require.Zero(t, took)

	greeted, took := greetCrowd(t, saved+8*least, testCores, stays)
	require.Equal(t, saved+8*least, greeted)
	require.InDelta(t, 8, took.Seconds(), 0.1)

	_, took = greetCrowd(t, saved+8*least, 0, stays)
	require.Less(t, took, 2*time.Second)
}

func TestHandshakesThatWereAbandonedUseNoneOfThePace(t *testing.T) {
	greeted, took := greetCrowd(t, 5000, testCores, func() bool { return true })
	require.Zero(t, greeted)
	require.Zero(t, took)
}

func TestAnEndlessCrowdIsTurnedAwayInTime(t *testing.T) {
	greeted, took := greetCrowd(t, 2*maxStrangers, testCores, func() bool { return false })
	require.Less(t, greeted, maxStrangers)
	require.Less(t, took, limits.HandshakeTime+time.Second)
}

func TestAClientThatReturnsDoesNotQueueWithNewcomers(t *testing.T) {
	folder := auth.Folder(t.TempDir())
	require.NoError(t, folder.Create(nil, nil, time.Hour))
	node, err := auth.LoadNode(folder.Path(auth.NodeFile))
	require.NoError(t, err)
	queues := newHandshakeQueues(func() float64 { return testCores })
	client := &tls.Config{RootCAs: node.ToPeers.RootCAs, ServerName: connfile.ServerName, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
	connect := func(config *tls.Config) (queue *handshakeQueue) {
		near, far := net.Pipe()
		server := tls.Server(far, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			queue = queues.queueFor(hello)
			return node.ForClients, nil
		}})
		go func() {
			_ = server.Handshake() // The client's side reports a failure.
			_ = server.Close()
		}()
		_, err := io.ReadAll(tls.Client(near, config))
		require.NoError(t, err)
		return queue
	}
	require.Same(t, queues.newcomers, connect(client))
	require.Same(t, queues.returning, connect(client))
	client.NextProtos = []string{"http/1.1"}
	require.Same(t, queues.web, connect(client))
}
