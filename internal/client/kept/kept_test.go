package kept

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// node reads its tuple when a request arrives. A download's answer then waits for the link.
type node struct {
	Cache
	t         *testing.T
	stored    []byte
	link      chan struct{}
	downloads int
}

func play(t *testing.T, script func(*node)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { script(&node{t: t, link: make(chan struct{}, 1000)}) })
}

func (n *node) store(values ...any) *wire.Digest {
	var err error
	n.stored, err = tuple.Append(nil, values...)
	require.NoError(n.t, err)
	return new(wire.DigestOf(n.stored))
}

func (n *node) CallAside(ctx context.Context, request *wire.Request) (wire.Reply, error) {
	return n.Call(ctx, request)
}

func (n *node) Call(ctx context.Context, request *wire.Request) (wire.Reply, error) {
	switch stored := n.stored; {
	case ctx.Err() != nil || stored == nil:
		return wire.Reply{}, ctx.Err()
	case request.Digests:
		return wire.Reply{Count: 1, Digest: new(wire.DigestOf(stored))[:]}, nil
	default:
		n.downloads++
		<-n.link
		return wire.Reply{Count: 1, Tuples: stored}, nil
	}
}

// start returns once the read has ended or waits for the link.
func (n *node) start(ctx context.Context, pattern string, likely *wire.Digest) (found *[]any) {
	found = new([]any)
	go func() {
		*found, _ = n.Read(ctx, n, wire.Request{Op: wire.OpRdp, Pattern: []byte(pattern)}, likely)
	}()
	synctest.Wait()
	return found
}

func (n *node) deliver() {
	n.link <- struct{}{}
	synctest.Wait()
}

func TestReadersShareOneDownloadButNoBytes(t *testing.T) {
	play(t, func(n *node) {
		digest := n.store([]byte{1})
		first, second, third := n.start(n.t.Context(), "p", digest), n.start(n.t.Context(), "p", digest), n.start(n.t.Context(), "p", nil)
		n.deliver()
		(*first)[0].([]byte)[0] = 2
		for _, found := range [][]any{*second, *third, *n.start(n.t.Context(), "p", digest), n.Find(*digest)} {
			require.Equal(t, []any{[]byte{1}}, found)
		}
		require.Equal(t, 1, n.downloads)
	})
}

func TestAReadNeverGetsWhatAnEarlierDownloadHadFoundBeforeAChange(t *testing.T) {
	play(t, func(n *node) {
		old := n.store("old")
		early := n.start(n.t.Context(), "p", old)
		n.store("new")
		late, later := n.start(n.t.Context(), "p", old), n.start(n.t.Context(), "p", nil)
		n.deliver()
		n.store("newest")
		n.deliver()
		require.Equal(t, [][]any{{"old"}, {"new"}, {"new"}}, [][]any{*early, *late, *later})
		require.Nil(t, n.Find(*old))
	})
}

func TestAKeptTupleThatWasTakenIsNotFound(t *testing.T) {
	play(t, func(n *node) {
		digest := n.store("gone")
		n.start(n.t.Context(), "p", digest)
		n.deliver()
		n.stored = nil
		require.Nil(t, *n.start(n.t.Context(), "p", digest))
	})
}

func TestADownloadOutlastsAReaderThatGivesUp(t *testing.T) {
	play(t, func(n *node) {
		ctx, cancel := context.WithCancel(n.t.Context())
		digest := n.store("slow")
		n.start(ctx, "p", digest)
		cancel()
		n.deliver()
		require.Equal(t, []any{"slow"}, n.Find(*digest))
	})
}

func TestTheLeastRecentlyUsedTupleMakesRoom(t *testing.T) {
	var c Cache
	c.byDigest, c.byQuery = map[wire.Digest]*entry{}, map[query]*entry{}
	for i := range byte(4) {
		c.keep(&entry{digest: wire.Digest{i}, query: query{space: uint64(i)}, tuple: []any{true}, bytes: limits.KeptBytes / 3})
		require.NotNil(t, c.Find(wire.Digest{0}))
	}
	require.Nil(t, c.Find(wire.Digest{1}))
	require.NotNil(t, c.Find(wire.Digest{2}))
}
