package cluster_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

func TestSpaces(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 2})
	a, b := r.nodes[0], r.nodes[1]
	screen := admin.Space{Name: "screen", Keys: map[string]int{"job": 1}}
	var made, again, emptied admin.Space
	require.NoError(t, r.admin(a, admin.CreateSpace, screen, &made))
	require.NoError(t, r.admin(b, admin.CreateSpace, screen, &again))
	assert.Equal(t, made, again)
	require.ErrorIs(t, r.admin(b, admin.CreateSpace, admin.Space{Name: "screen"}, nil), &errcode.Error{Code: errcode.Exists})

	require.NoError(t, r.admin(b, admin.EmptySpace, made, &emptied))
	require.NoError(t, r.admin(b, admin.EmptySpace, made, nil))
	assert.True(t, b.View().WasSpace(made.ID))
	require.NoError(t, r.admin(b, admin.DropSpace, admin.Space{ID: 1}, nil))
	var spaces []admin.Space
	require.NoError(t, r.admin(a, admin.ListSpaces, nil, &spaces))
	require.Len(t, spaces, 2)
	last := spaces[1].ID
	assert.Equal(t, []admin.Space{{ID: emptied.ID, Name: "screen", Keys: screen.Keys, Width: admin.Auto, JoinsNumbers: true}, {ID: last, Name: "default", Width: admin.Auto, JoinsNumbers: true}}, spaces)
	assert.IsIncreasing(t, []uint64{1, made.ID, emptied.ID, last})

	require.NoError(t, r.admin(a, admin.DropSpace, emptied, nil))
	_, exists := a.View().SpaceByName("screen")
	assert.False(t, exists)
	assert.False(t, a.View().WasSpace(last+1))
}

func TestBadCommandsChangeNothing(t *testing.T) {
	r := found(t, 1, cluster.Config{Shards: 1, Replicas: 1})
	for _, c := range []struct {
		command string
		body    any
		code    errcode.Code
	}{
		{admin.CreateSpace, admin.Space{}, errcode.Invalid},
		{admin.CreateSpace, admin.Space{Name: "a/b"}, errcode.Invalid},
		{admin.CreateSpace, admin.Space{Name: ".."}, errcode.Invalid},
		{admin.CreateSpace, admin.Space{Name: strings.Repeat("x", 65)}, errcode.TooLarge},
		{admin.CreateSpace, admin.Space{Name: "a", Keys: map[string]int{"job": 0}}, errcode.Invalid},
		{admin.CreateSpace, admin.Space{Name: "a", Keys: map[string]int{"job": 64}}, errcode.Invalid},
		{admin.CreateSpace, "not an object", errcode.Invalid},
		{admin.DropSpace, admin.Space{ID: 9}, errcode.NoSpace},
		{admin.PutSetting, admin.Setting{}, errcode.Invalid},
		{admin.PutSetting, admin.Setting{Key: "k", Value: strings.Repeat("x", 1<<17)}, errcode.TooLarge},
		{admin.RemoveNode, admin.NodeRef{Addr: "nowhere:1"}, errcode.Invalid},
		{admin.RemoveNode, admin.NodeRef{Addr: addr(0)}, errcode.Invalid},
		{"unheard.of", nil, errcode.Invalid},
	} {
		require.ErrorIs(t, r.admin(r.nodes[0], c.command, c.body, nil), &errcode.Error{Code: c.code}, "%s %.40v", c.command, c.body)
	}
	assert.Len(t, r.nodes[0].View().Spaces(), 1)
	assert.Empty(t, r.nodes[0].View().Settings())
}

func TestSettingsReachEveryNodeAndOutliveTheCatalog(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 2})
	gateway := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
	r.whole(2 * time.Second)
	for _, key := range []string{"b", "a", "c"} {
		require.NoError(t, r.admin(r.nodes[2], admin.PutSetting, admin.Setting{Key: key, Value: "1"}, nil))
	}
	require.NoError(t, r.admin(r.nodes[2], admin.PutSetting, admin.Setting{Key: "b", Value: "2"}, nil))
	require.NoError(t, r.admin(r.nodes[2], admin.DeleteSetting, admin.Setting{Key: "c"}, nil))
	r.Run(100 * time.Millisecond)
	for _, n := range r.nodes {
		n.PowerOff()
	}
	gateway.Start()
	assert.Equal(t, []admin.Setting{{Key: "a", Value: "1"}, {Key: "b", Value: "2"}}, gateway.View().Settings())
	require.ErrorIs(t, r.admin(gateway, admin.ListSettings, nil, nil), &errcode.Error{Code: errcode.Timeout})
	require.ErrorIs(t, r.admin(gateway, admin.DeleteSetting, admin.Setting{Key: "a"}, nil), &errcode.Error{Code: errcode.OutcomeUnknown})
}

func TestShardsServeWhileTheCatalogIsDown(t *testing.T) {
	r := found(t, 6, cluster.Config{Shards: 2}) // one shard is beside the catalog, on the first three
	gateway := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
	r.whole(2 * time.Second)
	r.Run(time.Second)
	for _, n := range append(r.nodes[:3:3], gateway, r.leader(1)) {
		n.Kill()
	}
	gateway.Start()
	assert.EqualValues(t, 1, r.count(1))
	r.within(2*time.Second, "the gateway finds the leader", func() bool {
		leader, _ := gateway.Leader(1)
		return leader == r.leader(1).Self()
	})
	assert.Contains(t, strings.Join(r.status(gateway).Advice, "\n"), "catalog has no leader")
}

func TestEachReadOfASilentCatalogEndsAfterItsOwnFiveSeconds(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 2})
	r.whole(2 * time.Second)
	r.nodes[0].Kill()
	r.nodes[1].Kill()
	asker, failed := r.nodes[2], 0
	for range 3 {
		asker.Life().Post(func() {
			asker.Admin(admin.ListMembers, nil, func(_ []byte, err error) {
				assert.ErrorContains(t, err, "catalog cannot be reached")
				failed++
			})
		})
		r.Run(time.Second)
	}
	r.Run(1500 * time.Millisecond)
	for want := range 4 { // at 4.5 s, 5.5 s, 6.5 s and 7.5 s
		require.Equal(t, want, failed)
		r.Run(time.Second)
	}
}

// Whichever node leads the catalog, one of these cuts hides it from the asker.
func TestANodeCutOffFromTheCatalogsLeaderAsksThroughAnother(t *testing.T) {
	r := found(t, 5, cluster.Config{Shards: 10})
	asker := r.nodes[4]
	for i, other := range r.nodes[:3] {
		heal := r.Net.Split([]*world.Machine{asker.Machine}, []*world.Machine{other.Machine})
		r.Run(time.Second)
		require.NoError(t, r.admin(asker, admin.CreateSpace, admin.Space{Name: fmt.Sprint("space", i)}, nil))
		var spaces []admin.Space
		require.NoError(t, r.admin(asker, admin.ListSpaces, nil, &spaces))
		require.Len(t, spaces, i+2)
		heal()
		r.Run(time.Second)
	}
}

// The asker's direct messages crawl, so its command gets through by way of another node first.
func TestALateCopyOfACommandUndoesNoLaterOne(t *testing.T) {
	r := found(t, 5, cluster.Config{Shards: 10})
	r.Run(5 * time.Second)
	leaderID, _ := r.nodes[0].Leader(10)
	leader := r.nodes[slices.IndexFunc(r.nodes, func(n *testNode) bool { return n.Self() == leaderID })]
	asker := r.nodes[slices.IndexFunc(r.nodes, func(n *testNode) bool { _, keeps := n.Replica(10); return !keeps })]
	mend := r.Net.Slow(asker.Machine, leader.Machine, 4*time.Second)
	var space admin.Space
	require.NoError(t, r.admin(asker, admin.CreateSpace, admin.Space{Name: "x"}, &space))
	require.NoError(t, r.admin(asker, admin.PutSetting, admin.Setting{Key: "token", Value: "valid"}, nil))
	require.NoError(t, r.admin(leader, admin.DropSpace, space, nil))
	require.NoError(t, r.admin(leader, admin.PutSetting, admin.Setting{Key: "token", Value: "revoked"}, nil))
	mend()
	r.Run(10 * time.Second)
	assert.Len(t, leader.View().Spaces(), 1)
	assert.Equal(t, []admin.Setting{{Key: "token", Value: "revoked"}}, leader.View().Settings())
}

// The drops take far longer than one ask lasts, so each is asked for again and again, as by a gateway.
func TestManyDropsAllEndAndHoldUpNoOtherChange(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 2})
	asker, spaces := r.nodes[0], make([]admin.Space, 300)
	for i := range spaces {
		require.NoError(t, r.admin(asker, admin.CreateSpace, admin.Space{Name: fmt.Sprint("space", i)}, &spaces[i]))
	}
	for _, n := range r.nodes {
		n.Disk.Latency = 50 * time.Millisecond
	}
	dropped := 0
	var drop func(id uint64)
	drop = func(id uint64) {
		asker.Admin(admin.DropSpace, fmt.Appendf(nil, `{"id":%d}`, id), func(_ []byte, err error) {
			if err == nil {
				dropped++
			} else if assert.ErrorIs(t, err, &errcode.Error{Code: errcode.OutcomeUnknown}) {
				drop(id)
			}
		})
	}
	for _, space := range spaces {
		asker.Life().Post(func() { drop(space.ID) })
	}
	r.Run(6 * time.Second)
	require.NoError(t, r.admin(r.nodes[1], admin.CreateSpace, admin.Space{Name: "other"}, nil))
	require.Less(t, dropped, len(spaces))
	require.True(t, r.RunUntil(2*time.Minute, func() bool { return dropped == len(spaces) }))
}

func TestAChoiceThatArrivesLateUndoesNoLaterOne(t *testing.T) {
	jobs, err := tuple.Append(nil, "job", tuple.Int)
	require.NoError(t, err)
	pause := admin.PauseChange{Name: admin.DefaultSpace, Pattern: jobs}
	quota := func(bytes int64) any { return admin.SpaceChange{Name: admin.DefaultSpace, MaxBytes: &bytes} }
	width := func(width string) any { return map[string]any{"space": 1, "pattern": jobs, "width": width} }
	for _, c := range []struct {
		first, second         string
		firstBody, secondBody any
	}{
		{admin.Unpause, admin.Pause, pause, pause},
		{admin.SetSpace, admin.SetSpace, quota(1 << 20), quota(1 << 30)},
		{admin.SetBag, admin.SetBag, width(admin.Wide), width(admin.Ordered)},
	} {
		for i := range 3 { // One of them leads the catalog.
			t.Run(fmt.Sprint(c.first, " at node ", i), func(t *testing.T) {
				r := found(t, 3, cluster.Config{Shards: 1})
				late, other := r.nodes[i], r.nodes[(i+1)%3]
				heal := r.Net.Isolate(late.Machine)
				body, _ := json.Marshal(c.firstBody)
				late.Life().Post(func() { late.Admin(c.first, body, func([]byte, error) {}) })
				for r.admin(other, c.second, c.secondBody, nil) != nil {
					require.Less(t, r.Now(), time.Minute)
					r.Run(10 * time.Millisecond)
				}
				chosen := other.View()
				heal()
				r.Run(6 * time.Second)
				assert.Equal(t, chosen.Policy(1).Jobs, late.View().Policy(1).Jobs)
				assert.Equal(t, chosen.Spaces()[0].MaxBytes, late.View().Spaces()[0].MaxBytes)
				assert.Equal(t, chosen.Bags(), late.View().Bags())
			})
		}
	}
}
