package server_test

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

const (
	mebibyte    = 1 << 20
	smallMemory = 256 * mebibyte
)

var smallNode = []string{"--memory", "256MiB"}

// liveMemory collects garbage first.
func (f *fixture) liveMemory(node int) float64 {
	f.request(f.Addrs()[node], "/debug/pprof/heap?gc=1", "", "Authorization", "Bearer "+f.token)
	return f.metric(node, "go_memstats_heap_inuse_bytes") + f.metric(node, "go_memstats_stack_inuse_bytes")
}

// total adds a metric up over the nodes.
func (f *fixture) total(name string) (sum float64) {
	for node := range f.Addrs() {
		sum += f.metric(node, name)
	}
	return sum
}

// forcedElections leaves out leaders that moved by choice, which win a term too.
func (f *fixture) forcedElections() float64 {
	return f.total("shardline_unplanned_elections_total")
}

// startReaders has many clients read one large tuple, which the result waits for and checks.
func (f *fixture) startReaders(count int, payload []byte) (wait func() error) {
	var readers errgroup.Group
	clients := make([]*shardline.Client, count)
	for i := range clients {
		clients[i] = f.connectAs(f.token, f.Addrs()[i%len(f.Addrs())])
	}
	for _, client := range clients {
		readers.Go(func() error {
			got, err := client.Rd(f.ctx, shardline.Pattern{"big", shardline.Bytes})
			if err == nil && !bytes.Equal(got[1].([]byte), payload) {
				err = errors.New("a reader got other bytes")
			}
			return err
		})
	}
	return readers.Wait
}

func largePayload() []byte {
	payload := make([]byte, 1_000_000)
	_, _ = rand.Read(payload) // never fails
	return payload
}

func TestOneLargeTupleReachesACrowdOfReadersWithNoHangUp(t *testing.T) {
	withAndWithoutTLS(t, 1, func(t *testing.T, f *fixture) {
		payload := largePayload()
		wait := f.startReaders(300, payload) // nine times the room for unread replies
		require.NoError(t, f.connect().Out(f.ctx, shardline.Tuple{"big", payload}))
		require.NoError(t, wait())
		require.Zero(t, f.metric(0, "shardline_slow_readers_total"))
	}, smallNode...)
}

func TestAClientThatStopsReadingHurtsNobodyElse(t *testing.T) {
	t.Parallel()
	f := start(t, 1, smallNode...)
	client, big := f.connect(), shardline.Pattern{"big", shardline.Bytes}
	require.NoError(t, client.Out(f.ctx, shardline.Tuple{"big", make([]byte, mebibyte/2)}))
	const deaf = 8
	for range deaf { // each asks for 500 MiB
		c := f.open(0)
		read := wire.Request{Op: wire.OpRd, Space: c.defaultSpace(), Pattern: encoded(t, `("big", ?bytes)`)}
		var frames []byte
		for read.Slot = 1; read.Slot <= 1000; read.Slot++ {
			frames = append(frames, c.frame(read)...)
		}
		c.write(frames)
	}
	f.eventually(func() bool {
		f.roundTrip(client)
		require.Less(t, f.liveMemory(0), float64(smallMemory))
		return f.metric(0, "shardline_clients") == 1 && f.metric(0, "shardline_unsent_bytes") == 0
	})
	require.GreaterOrEqual(t, f.metric(0, "shardline_slow_readers_total"), float64(deaf))

	// A client that does read gets every answer, though they could not all be held at once.
	var readers errgroup.Group
	for range 100 {
		readers.Go(func() error {
			_, err := client.Rd(f.ctx, big)
			return err
		})
	}
	require.NoError(t, readers.Wait())
}

func TestWritersAreHeldBackWhileShardsCannotCommit(t *testing.T) {
	for name, size := range map[string]int{"small": 4 << 10, "large": mebibyte / 2} {
		t.Run(name, func(t *testing.T) {
			f := start(t, 3, smallNode...)
			data, err := tuple.Append(nil, "flood", make([]byte, size))
			require.NoError(t, err)
			var conns []*rawConn
			for range 16 {
				conns = append(conns, f.open(0))
			}
			space, light, before := conns[0].defaultSpace(), f.open(0), f.liveMemory(0)
			for node := 1; node < 3; node++ {
				require.NoError(t, f.Signal(node, syscall.SIGSTOP))
			}

			var stop atomic.Bool
			var writers sync.WaitGroup
			var progress atomic.Int64
			sent := make([]int, len(conns))
			for i, c := range conns { // a gigabyte in all
				writers.Go(func() {
					for ; sent[i] < 64*mebibyte/size && !stop.Load(); sent[i]++ {
						if _, err := c.Write(c.frame(wire.Request{Op: wire.OpOut, Slot: uint32(sent[i]), Space: space, Tuples: data})); err != nil {
							return
						}
						progress.Add(1)
					}
				})
			}
			steady, last := 0, int64(0)
			f.eventually(func() bool {
				steady++
				if progress.Load() != last {
					steady, last = 0, progress.Load()
				}
				return steady == 20
			})
			require.Less(t, f.liveMemory(0)-before, float64(smallMemory/2))
			require.Empty(t, light.call(wire.Request{Op: wire.OpPing}).Code)

			stop.Store(true)
			for node := 1; node < 3; node++ {
				require.NoError(t, f.Signal(node, syscall.SIGCONT))
			}
			writers.Wait()
			answers := map[errcode.Code]int{}
			for i, c := range conns {
				for range sent[i] {
					answers[errcode.Code(c.reply().Code)]++
				}
			}
			// A gateway gives up on writes past its bound for a shard that stays silent.
			stored, undecided := answers[""], answers[errcode.OutcomeUnknown]
			require.EqualValues(t, progress.Load(), stored+undecided, answers)
			require.Positive(t, stored)
			counts, err := f.connect().Count(f.ctx, shardline.Pattern{"flood", shardline.Bytes})
			require.NoError(t, err)
			require.GreaterOrEqual(t, int(counts.Waiting), stored)
			require.LessOrEqual(t, int(counts.Waiting), stored+undecided)
		})
	}
}

func TestReplicasKeepNoLargeEntryInMemory(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Cluster = clustertest.Start(t, localcluster.Options{Nodes: 3, Shards: 64, Args: []string{"--memory", "128MiB"}})
	client, payload := f.connect(), make([]byte, 1_000_000)
	for i := range 32 {
		var batch shardline.Batch
		for range 4 {
			batch.Text(fmt.Sprint("big", i)).Bytes(payload).End()
		}
		require.NoError(t, client.OutBatch(f.ctx, &batch))
	}
	for node := range f.Addrs() {
		f.eventually(func() bool { return f.liveMemory(node) < 64*mebibyte })
	}
}

func TestLargeWritesOverHTTPKeepASmallNodeNearItsMemory(t *testing.T) {
	const mostMiB = 160
	f := newFixture(t)
	f.Cluster = clustertest.Start(t, localcluster.Options{Nodes: 3, Shards: 64, Args: []string{"--memory", "128MiB"}})
	var writers sync.WaitGroup
	for i := range 32 {
		writers.Go(func() {
			row := func() []any { return []any{fmt.Sprint("big", i), hex.EncodeToString(largePayload()[:500_000])} }
			body, _ := json.Marshal(map[string]any{"tuples": [][]any{row(), row(), row(), row()}}) // plain values
			for range 3 {
				status, answer := f.request(f.Addrs()[i%3], "/v1/spaces/default/out", string(body))
				assert.Less(t, status, http.StatusMultipleChoices, answer)
			}
		})
	}
	writers.Wait()
	for node := range f.Addrs() {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", f.PID(node)))
		if errors.Is(err, os.ErrNotExist) {
			t.Skip("only Linux keeps a process's peak")
		}
		_, rest, _ := strings.Cut(string(status), "VmHWM:")
		var peakKiB int
		_, err = fmt.Sscan(rest, &peakKiB)
		require.NoError(t, err)
		t.Logf("node %d peaked at %d MiB", node, peakKiB>>10)
		require.Less(t, peakKiB>>10, mostMiB) // Replicas that kept their last entries took it to 280.
	}
}

func TestAbandonedLargeFramesGiveTheirRoomBack(t *testing.T) {
	f := start(t, 1, smallNode...)
	var conns []*rawConn
	for range 20 { // several times the room for large frames
		c := f.open(0)
		c.write(append(binary.BigEndian.AppendUint32(nil, limits.RequestBytes), make([]byte, 1000)...))
		conns = append(conns, c)
	}
	client := f.connect()
	f.roundTrip(client)
	for _, c := range conns {
		require.NoError(t, c.Close())
	}
	for range 40 {
		require.NoError(t, client.Out(f.ctx, shardline.Tuple{"big", make([]byte, mebibyte-100)}))
	}
	f.eventually(func() bool { return f.metric(0, "shardline_clients") == 1 })
}

func TestACrowdConnectsAtOnceCheaplyAndWithNoElection(t *testing.T) {
	withAndWithoutTLS(t, 3, func(t *testing.T, f *fixture) {
		const crowd = 2000
		for range 100 { // these never say a word, and must keep nobody waiting
			f.dial(0, nil)
		}
		_, err := f.connect().Spaces(f.ctx) // the catalog's first election may come after the shards'
		require.NoError(t, err)
		elections, memory := f.forcedElections(), f.liveMemory(0)
		var connecting errgroup.Group
		for range crowd {
			connecting.Go(func() error {
				client, err := f.tryConnect(f.token, f.Addrs()[0])
				if err == nil {
					_, _, err = client.Rdp(f.ctx, shardline.Pattern{"nothing"})
				}
				return err
			})
		}
		require.NoError(t, connecting.Wait())
		require.LessOrEqual(t, f.forcedElections(), elections)
		each := (f.liveMemory(0) - memory) / crowd
		t.Logf("%.0f bytes for each connection", each)
		require.Less(t, each, float64(32<<10))
	})
}

func TestClientsCannotUseUpTheNodesFiles(t *testing.T) {
	f := newFixture(t)
	f.Cluster = clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 8, Wrap: []string{"sh", "-c", `ulimit -n 256 && exec "$@"`, "sh"}})
	client := f.connect()
	for id := uint64(1); ; id++ {
		if welcome := f.dial(0, nil).greet(hello("", id)).welcome; welcome.Code != "" {
			require.EqualValues(t, errcode.Overloaded, welcome.Code)
			require.Contains(t, welcome.Message, "open files")
			require.Equal(t, f.Addrs(), welcome.Addrs)
			break
		}
	}
	require.Positive(t, f.metric(0, "shardline_connections_refused_total"), "it can still be watched")
	f.roundTrip(client)
}
