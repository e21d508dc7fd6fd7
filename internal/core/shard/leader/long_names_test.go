package leader_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
)

func TestLongNamesAreNotKeptForDisplay(t *testing.T) {
	r := newRig(t, 1)
	for _, name := range []string{"short", strings.Repeat("x", 1000)} {
		r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: encode(name, 1)}}}}))
		require.EqualValues(t, 1, r.do(r.request(&command.Take{Pattern: encode(name, 1)})).Outcome.Count)
	}
	var report admin.Bags
	require.NoError(t, json.Unmarshal(r.do(&command.Inspect{}).Body, &report))
	require.Len(t, report.Bags, 1)
	require.False(t, report.Cut, "the leader has a row that is too long to report")
	require.Contains(t, string(report.Bags[0].Pattern), "short")
}
