package exporter

import (
	"context"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
	"github.com/shardline/shardline/internal/tools/tabular"
)

func TestAnExportHasEachRowOnceWhileRowsAreReplaced(t *testing.T) {
	const rows = 80 // They fill a dozen pages.
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 2, Args: []string{"--memory=2GiB"}})
	s, err := session.Dial(t.Context(), session.Config{Addrs: cluster.Addrs()})
	require.NoError(t, err)
	defer func() { _ = s.Close() }()
	space := bulk.Space{Session: s, MaxWait: time.Minute}
	space.ID, err = s.SpaceID(t.Context(), "default")
	require.NoError(t, err)
	encode := func(fields ...any) []byte {
		encoded, err := tuple.Append(nil, fields...)
		require.NoError(t, err)
		return encoded
	}
	call := func(request wire.Request) wire.Reply {
		reply, err := space.Call(t.Context(), request)
		require.NoError(t, err)
		return reply
	}
	// export makes a change after its first page.
	export := func(name, last string, format tabular.Format, change func()) uint64 {
		for row := range rows {
			call(wire.Request{Op: wire.OpOut, Tuples: encode(name, fmt.Sprint(row, strings.Repeat("x", 150_000)), row)})
		}
		fields, err := notation.ParsePattern(nil, fmt.Appendf(nil, "(%q, ?string, %s)", name, last))
		require.NoError(t, err)
		e := Export{Space: space, Pattern: tuple.MustParsePattern(fields), Layout: tabular.Layout{Format: format}, Progress: func(uint64, uint8) {
			change()
			change = func() {}
		}}
		_, err = e.FindBags(t.Context())
		require.NoError(t, err)
		count, err := e.WriteFile(t.Context(), filepath.Join(t.TempDir(), "rows"))
		require.NoError(t, err)
		return count
	}

	for i, c := range []struct {
		last   string
		format tabular.Format
		want   uint64
	}{{"?float", tabular.CSV, rows}, {"?int", tabular.CSV, rows}, {"?int", tabular.Parquet, rows}, {"?float>=10", tabular.CSV, rows - 10}} {
		name := fmt.Sprint("sum", i)
		require.Equal(t, c.want, export(name, c.last, c.format, func() {
			call(wire.Request{Op: wire.OpOut, Tuples: encode("job")})
			claim := call(wire.Request{Op: wire.OpClaim, Pattern: encode("job"), Lease: &wire.Lease{Detached: true}}).Claims[0]
			call(wire.Request{Op: wire.OpFinish, Claim: &claim, Updates: []wire.Update{rule.ByValue(wire.Add, 2, tuple.Fields(encode(name, "new", 0.5), nil))}})
		}), "%v", c)
	}

	call(wire.Request{Op: wire.OpSetBag, Pattern: encode("capped", tuple.String, tuple.Int), Body: fmt.Appendf(nil, `{"keep":%d,"field":2}`, rows)})
	require.EqualValues(t, rows, export("capped", "?int", tabular.CSV, func() {
		for range rows {
			call(wire.Request{Op: wire.OpOut, Tuples: encode("capped", "better", rows)})
		}
	}))
}

func (b bench) addOne(fields ...any) {
	update := wire.Update{Kind: wire.Add, Pattern: b.encode(fields...), Field: uint32(len(fields) - 1), Operand: b.encode(1)}
	_, err := b.space.Call(b.Context(), wire.Request{Op: wire.OpUpdate, Updates: []wire.Update{update}})
	require.NoError(b, err)
}

func TestAFirstUpdateThatMakesNoFloatFailsNoExport(t *testing.T) {
	b := newBench(t)
	for name, other := range map[string]any{"ints": 2, "mixed": 2.5} {
		b.out(name, "a", 1)
		b.out(name, "b", other)
		e := b.export(name, tuple.String, tuple.Where(tuple.Int).Ge(1))
		e.Progress = func(uint64, uint8) { b.addOne(name, "a", tuple.Int) }
		count, err := e.Write(t.Context(), io.Discard)
		require.NoError(t, err, name)
		require.EqualValues(t, 2, count)
	}
}

// The relay makes each request wait that is not for one bag of numbers, as the loss of all other shards would.
func TestAnExportNeedsOnlyTheShardsOfItsOwnBags(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 4})
	never := bench{T: t}.encode("never")
	s, err := session.Dial(t.Context(), session.Config{Addrs: cluster.Addrs(), Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		return clustertest.DialRelayed(ctx, addr, func(r *wire.Request) {
			if r.Pattern != nil && slices.ContainsFunc(tuple.Fields(r.Pattern, nil)[1:], func(f tuple.Field) bool { return !isNumber(f.Kind) }) {
				r.Op, r.Pattern, r.Max = wire.OpRd, never, 0
			}
		}, func(*wire.Reply) {})
	}})
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.Close() })
	space := bulk.Space{Session: s, MaxWait: 30 * time.Second}
	space.ID, err = s.SpaceID(t.Context(), "default")
	require.NoError(t, err)
	for name, rows := range map[string][2][]any{"one": {{1}, {2}}, "two": {{1, -11}, {2, -7.5}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := bench{T: t, space: space}
			for _, row := range rows {
				b.out(append([]any{name}, row...)...)
			}
			e := b.export(append([]any{name}, slices.Repeat([]any{tuple.Int}, len(rows[0]))...)...)
			count, err := e.Write(t.Context(), io.Discard)
			require.NoError(t, err)
			require.EqualValues(t, len(rows), count)
		})
	}
}
