package cli_test

import (
	"bytes"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// slowNotes returns the address of a relay that answers pings, but no request about notes, and none for a state's pieces.
func (s *shell) slowNotes() string {
	return s.behindRelay(func(r *wire.Request) {
		if bytes.Contains(r.Pattern, []byte("note")) || bytes.Contains(r.Tuples, []byte("note")) || r.Op == wire.OpPutPiece {
			*r = wire.Request{Op: wire.OpPing}
		}
	}, func(*wire.Reply) {})
}

// behindRelay returns the address of a relay to the first node.
func (s *shell) behindRelay(onRequest func(*wire.Request), onReply func(*wire.Reply)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(s, err)
	s.Cleanup(func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			node, err := net.Dial("tcp", s.cluster.Addrs()[0])
			if err != nil {
				_ = client.Close()
				continue
			}
			clustertest.Relay(client, node, onRequest, func(r *wire.Reply) {
				r.Addrs = nil
				onReply(r)
			})
		}
	}()
	return listener.Addr().String()
}

func TestAScriptThatWaitsForTheClusterAtItsLimitLosesNoTry(t *testing.T) {
	waits := func(call, limit string) func(*shell) {
		return func(s *shell) {
			s.add("a")
			s.write("state", string(make([]byte, 100_000)))
			worker := s.startWithOneTry(`[ $(wc -l < runs) -gt 1 ] || shardline `+call, limit, "4s", "--lease", "1s", "--addr", s.slowNotes())
			require.Contains(s, worker.exits(0), "1 job finished, 0 failed")
			require.NotContains(s, worker.stderr.String(), "ran out")
		}
	}
	runAll(t, map[string]func(*shell){
		"a read":                   waits(`rd '("note", ?int)'`, "--time-limit"),
		"an export":                waits(`export '("note", ?int)'`, "--time-limit"),
		"a write at a maximum age": waits(`out '("note", 1)'`, "--max-age"),
		"a save":                   waits(`save --wait state`, "--time-limit"),
		"a save at a maximum age":  waits(`save --wait state`, "--max-age"),
	})
}

func TestAScriptThatHangsIsParkedWhateverCallsItMakes(t *testing.T) {
	hangs := func(call string) func(*shell) {
		return func(s *shell) {
			s.add("a")
			s.startWithOneTry(`while true; do shardline `+call+` >&2; done`, "--time-limit", "1s").exits(5)
		}
	}
	runAll(t, map[string]func(*shell){
		"quick writes":       hangs(`out '("note", 1)'`),
		"quick saves":        hangs(`save --wait runs`),
		"a read of no match": hangs(`rd '("never")'`),
	})
}

func TestAStateOutlastsAnOutageThatCoversTheMaximumAge(t *testing.T) {
	t.Parallel()
	s := newShell(t, clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1}))
	s.add("a")
	s.write("state", string(make([]byte, 100_000)))
	worker := s.startWithOneTry(`if [ $(wc -l < runs) -gt 1 ]; then cmp state "$SHARDLINE_SAVED"; exit; fi
		trap 'touch stopped' EXIT; trap 'exit 1' TERM; until [ -e down ]; do sleep 0.02; done; shardline save --wait state`, "--max-age", "3s")
	s.awaitFile("runs")
	s.cluster.Kill(0)
	s.write("down", "")
	s.awaitFile("stopped")
	time.Sleep(3 * time.Second) // The outage must outlast the margin too.
	require.NoError(t, s.cluster.Restart(t.Context(), 0))
	require.Contains(t, worker.exits(0), "1 job finished, 0 failed")
}

func TestASlowStateHasAllTheAgeThatAnOutageHasLeftItsClaim(t *testing.T) {
	t.Parallel()
	s := newShell(t, clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1}))
	s.add("a")
	s.write("state", string(make([]byte, 100_000)))
	// The state's turn comes later than the whole margin past the maximum age.
	turnAt := sync.OnceValue(func() time.Time { return time.Now().Add(4 * time.Second) })
	relay := s.behindRelay(func(*wire.Request) {}, func(r *wire.Reply) {
		if r.Changed && time.Now().Before(turnAt()) {
			r.Changed = false
			time.Sleep(20 * time.Millisecond)
		}
	})
	worker := s.startWithOneTry(`if [ $(wc -l < runs) -gt 1 ]; then cmp state "$SHARDLINE_SAVED"; exit; fi
		trap 'touch stopped' EXIT; trap 'exit 1' TERM; until [ -e down ]; do sleep 0.02; done; shardline save --wait state`, "--max-age", "10s", "--addr", relay)
	s.awaitFile("runs")
	s.cluster.Kill(0)
	s.write("down", "")
	s.awaitFile("stopped")
	require.NoError(t, s.cluster.Restart(t.Context(), 0))
	require.Contains(t, worker.exits(0), "1 job finished, 0 failed")
}
