package server

import (
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/connfile"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/server/auth"
	"github.com/shardline/shardline/internal/server/socket"
)

const testCores = 4

// greetCrowd queues a crowd whose handshakes each take so long. It returns how many got a turn, and by when.
func greetCrowd(t *testing.T, crowd int, cost time.Duration, isAbandoned func() bool) (greeted int, took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		queue := newHandshakeQueue(&handshakePace{cores: func() float64 { return 1 }, clock: func() time.Duration { return time.Since(began) }})
		var all sync.WaitGroup
		var count atomic.Int32
		for range crowd {
			all.Go(func() {
				endTurn, err := queue.await(t.Context(), isAbandoned)
				if err == nil {
					count.Add(1)
					time.Sleep(cost)
				}
				endTurn()
			})
		}
		all.Wait()
		greeted, took = int(count.Load()), time.Since(began)
	})
	return greeted, took
}

func TestHandshakesKeepToTheirShareOfTheCores(t *testing.T) {
	stays := func() bool { return false }
	for _, cost := range []time.Duration{500 * time.Microsecond, 5 * time.Millisecond} {
		perSecond := int(handshakeShare * float64(time.Second) / float64(cost))
		_, took := greetCrowd(t, 2*perSecond, cost, stays)
		require.LessOrEqual(t, took, time.Duration(2*perSecond)*cost, "a small crowd waits for no pace")

		greeted, took := greetCrowd(t, 10*perSecond, cost, stays)
		require.Equal(t, 10*perSecond, greeted)
		require.InDelta(t, 8, took.Seconds(), 0.2)
	}
}

func TestThePaceOfHandshakesGrowsWithTheCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pace, began := &handshakePace{cores: func() float64 { return testCores }}, time.Now()
		for range 10_000 * testCores / 3 { // Ten seconds of a third of the cores, of which two were saved up.
			pace.wait(t.Context())
			pace.charge(time.Millisecond)
		}
		require.InDelta(t, 8, time.Since(began).Seconds(), 0.1)
	})
}

func TestAHandshakeIsNotChargedForItsWaitForACore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newHandshakeQueues(func() float64 { return 1 }).newcomers
		for range 300 {
			asked := time.Now()
			endTurn, err := queue.await(t.Context(), func() bool { return false })
			require.NoError(t, err)
			require.Zero(t, time.Since(asked))
			time.Sleep(15 * time.Millisecond)
			endTurn()
		}
	})
}

func TestAHandshakeIsChargedForItsProcessorTime(t *testing.T) {
	const work = 5 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		queue := newHandshakeQueues(func() float64 { return 1 }).newcomers
		queue.pace.paidAt = time.Now()
		endTurn, err := queue.await(t.Context(), func() bool { return false })
		require.NoError(t, err)
		for began, limit := threadTime(), processorTime()+time.Minute; threadTime()-began < work; {
			require.Less(t, processorTime(), limit, "the thread's clock stands still")
		}
		endTurn()
		require.GreaterOrEqual(t, time.Until(queue.pace.paidAt), time.Duration(float64(work)/handshakeShare))
	})
}

// timedConn notes when each of its reads ended.
type timedConn struct {
	net.Conn
	began time.Time
	reads []time.Duration
}

func (c *timedConn) Read(p []byte) (int, error) {
	defer func() { c.reads = append(c.reads, time.Since(c.began)) }()
	return c.Conn.Read(p)
}

func TestAHandshakeThatWaitsGetsSignsOfLifeThatTLSDoesNotNotice(t *testing.T) {
	const first, gap = firstSignAfter, limits.HandshakeSignGap
	for _, reads := range [][]time.Duration{{0}, {first, time.Second}, {first, first + gap, first + 2*gap, 9 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			folder := auth.Folder(t.TempDir())
			require.NoError(t, folder.Create(nil, nil, time.Hour))
			node, err := auth.LoadNode(folder.Path(auth.NodeFile))
			require.NoError(t, err)
			ln := &listener{server: &server{ctx: t.Context(), credentials: &credentials{}}, handshakes: newHandshakeQueues(func() float64 { return 1 })}
			ln.credentials.Store(node)
			ln.handshakes.newcomers.pace.paidAt = time.Now().Add(reads[len(reads)-1])
			near, far := net.Pipe()
			go func() {
				v := &visitor{Conn: socket.New(far)}
				if _, err := ln.handshake(v); err == nil {
					_, _ = io.WriteString(v.Stream(), "welcome")
				}
				v.Close()
			}()
			conn := &timedConn{Conn: near, began: time.Now()}
			said, _ := io.ReadAll(tls.Client(conn, &tls.Config{RootCAs: node.ToPeers.RootCAs, ServerName: connfile.ServerName}))
			require.Equal(t, "welcome", string(said))
			require.Equal(t, reads, slices.Compact(conn.reads))
		})
	}
}

func TestHandshakesThatWereAbandonedUseNoneOfThePace(t *testing.T) {
	greeted, took := greetCrowd(t, 5000, time.Millisecond, func() bool { return true })
	require.Zero(t, greeted)
	require.Zero(t, took)
}

func TestAnEndlessCrowdIsTurnedAwayInTime(t *testing.T) {
	greeted, took := greetCrowd(t, 2*maxStrangers, time.Millisecond, func() bool { return false })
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
