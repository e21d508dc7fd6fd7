package leader_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestLoadMarkersCannotBloatAReport(t *testing.T) {
	r := newRig(t, 1)
	mark := func(space uint64, name string) {
		out := r.request(outOfOne("loading", name, "load 1 jobs.csv")).(*command.Out)
		out.Space, out.Area = space, wire.Loading
		r.links.Call(0, out, nil)
		r.settle()
	}
	mark(1, strings.Repeat("\x01", 1_000_000))
	mark(2, "job")
	for space := range uint64(1000) {
		mark(3+space, strings.Repeat("x", 4000))
	}
	body := r.do(&command.Inspect{}).Body
	var report admin.Bags
	require.NoError(t, json.Unmarshal(body, &report))
	require.Less(t, len(body), 256<<10)
	require.True(t, report.Cut)
	require.Contains(t, report.Loads, admin.Load{Space: 2, As: "job", File: "jobs.csv"})
}
