//go:build linux

package scenarios

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/verify/faultcheck/network"
	"github.com/shardline/shardline/internal/verify/faultcheck/rig"
)

// unanswered is how long a request that must not be answered is watched.
const unanswered = 2 * time.Second

func open(text string) shardline.Pattern { return shardline.Pattern{shardline.Int, text} }

func TestHealthyShardsServeWhileOthersAreDown(t *testing.T) {
	c := start(t, 5)
	pair, healthy, down := c.splitShards()
	c.out(c.tupleOn(down[0], "out of reach")...)
	early := c.take(c.client, open("early"))
	c.awaitWaiters(1)
	pair[0].Kill()
	pair[1].Kill()

	c.out(c.tupleOn(healthy[0], "early")...)
	c.served(early)
	for _, shard := range healthy {
		want := c.tupleOn(shard, "x")
		c.out(want...)
		got, found, err := c.client.Rdp(c.inTime(), open("x"))
		require.NoError(t, err)
		require.True(t, found)
		require.Equal(t, want, got)
		require.Equal(t, want, c.served(c.take(c.client, open("x"))))
	}
	c.out(c.tupleOn(healthy[0], "job")...)
	claim, err := c.client.Claim(c.inTime(), open("job"))
	require.NoError(t, err)
	require.NoError(t, claim.Finish(c.inTime(), shardline.Effects{Outs: []shardline.Tuple{c.tupleOn(healthy[len(healthy)-1], "named")}}))
	c.served(c.take(c.client, open("named"), nameOn(healthy[0])))

	_, _, err = c.client.Rdp(c.within(unanswered), open("out of reach"))
	require.ErrorIs(t, err, shardline.ErrTimeout, "a probe cannot say none while a shard is silent")
}

func TestNamedOpenTakeWaitsOnlyForItsHomeShard(t *testing.T) {
	c := start(t, 5)
	pair, healthy, down := c.splitShards()
	c.out(c.tupleOn(healthy[0], "x")...)
	pair[0].Kill()
	pair[1].Kill()
	_, err := c.client.In(c.within(unanswered), open("x"), nameOn(down[0]))
	require.Error(t, err)
	// The tuple is not held for the take that waits.
	c.served(c.take(c.client, open("x")))

	c.out(c.tupleOn(healthy[0], "x")...)
	retry := c.take(c.client, open("x"), nameOn(down[0]))
	pair[0].Start()
	c.served(retry)
}

func TestOpenTakeWaitsForItsCommitInFlight(t *testing.T) {
	c := start(t, 5)
	pair, healthy, down := c.splitShards()
	first, second := c.tupleOn(down[0], "x"), c.tupleOn(healthy[0], "x")
	c.out(first...)
	// A slow way back keeps the offer from the client until its shard is gone.
	taker := c.connect(c.Others(pair...)...)
	c.Network.Set(rig.Hosts(c.Members...), c.Clients()[:1], network.State{Delay: 300 * time.Millisecond})
	take := c.take(taker, open("x"))
	require.Eventually(t, func() bool {
		bags, err := pair[0].Bags()
		return err == nil && (bags.Reservations > 0 || len(take) > 0)
	}, 10*time.Second, time.Millisecond)
	pair[0].Kill()
	pair[1].Kill()
	c.Network.Heal()
	c.out(second...)
	c.Mend()
	c.served(take)
	require.EqualValues(t, 1, c.count(open("x")...).Waiting, "one take removes one tuple")
}

func TestMinorityNeverAnswers(t *testing.T) {
	c := start(t, 3)
	old := c.tupleOn(0, "x")
	c.out(old...)
	leader := c.At(c.status().Shards[0].Leader)
	stranded := c.connect(leader)
	_, _, err := stranded.Rdp(c.inTime(), open("x"))
	require.NoError(t, err)
	c.client = c.connect(c.Others(leader)...)
	c.Network.Cut(rig.Hosts(leader), rig.Hosts(c.Others(leader)...))
	c.served(c.take(c.client, shardline.Pattern(old)))

	for _, p := range []shardline.Pattern{shardline.Pattern(old), open("x"), open("absent")} {
		_, _, err = stranded.Rdp(c.within(unanswered/2), p)
		require.Error(t, err)
	}
	require.Error(t, stranded.Out(c.within(unanswered/2), old))
}

func TestRestartedProcessNeedsNobodyToVouch(t *testing.T) {
	c := start(t, 3)
	c.out("kept")
	c.Members[0].Kill()
	c.Members[1].Kill()
	c.Members[1].Start()
	c.served(c.take(c.client, shardline.Pattern{"kept"}))
}

func TestRebootedReplicaWaitsUntilVouchedFor(t *testing.T) {
	c := start(t, 3)
	c.out("kept")
	gone, rebooted := c.Members[0], c.Members[1]
	gone.Kill()
	c.CutPower(rebooted)
	rebooted.Start()
	_, _, err := c.client.Rdp(c.within(2*unanswered), shardline.Pattern{"kept"})
	require.Error(t, err, "its disk might be an older one")

	status, err := rebooted.Status()
	require.NoError(t, err)
	require.Contains(t, strings.Join(status.Advice, " "), "vouch")
	require.NoError(t, rebooted.Admin(admin.VouchNode, nil))
	c.served(c.take(c.client, shardline.Pattern{"kept"}))
}

func TestARestoredDiskBesideANodeThatWasDownWaitsForTheOperator(t *testing.T) {
	c := start(t, 3)
	down, ahead, restored := c.Members[0], c.Members[1], c.Members[2]
	c.out("before")
	c.CutPower(c.Members...)
	snapshot := restored.CopyFolder()
	ahead.Start()
	restored.Start()
	for _, n := range c.Others(down) {
		require.Eventually(t, func() bool { return n.Admin(admin.VouchNode, nil) == nil }, time.Minute, 100*time.Millisecond)
	}
	require.NoError(t, c.client.Out(c.within(time.Minute), shardline.Tuple{"after"}))
	c.CutPower(ahead, restored)
	restored.ReplaceFolder(snapshot)
	for _, n := range c.Members {
		n.Start()
	}
	require.Eventually(t, func() bool {
		status, _ := ahead.Status()
		return strings.Contains(strings.Join(status.Advice, " "), "node catch-up "+restored.Addr())
	}, time.Minute, 100*time.Millisecond)
	_, _, err := c.client.Rdp(c.within(unanswered), shardline.Pattern{"after"})
	require.Error(t, err, "the newer history might be a clone's")

	require.True(t, c.AwaitWhole(), "the rig follows the advice")
	c.read(shardline.Pattern{"before"})
	c.read(shardline.Pattern{"after"})
}

func TestBlockedTakesOutliveBrokenConnections(t *testing.T) {
	c := start(t, 3)
	const each = 10
	var takes []<-chan taken
	for range each {
		client := c.connect()
		takes = append(takes, c.take(client, open("x")), c.take(client, shardline.Pattern{"directed"}))
	}
	for round := range 10 {
		c.awaitWaiters(each + 1)
		c.Network.Reset(rig.Hosts(c.Members...), c.Clients())
		c.Network.Reset(rig.Hosts(c.Members[round%3]), rig.Hosts(c.Members...))
	}
	for i := range each {
		c.out(i, "x")
		c.out("directed")
	}
	for _, take := range takes {
		c.served(take)
	}
}

func TestFinishCrossesAPartialPartition(t *testing.T) {
	c := start(t, 3)
	c.finishAcross(c.Members[1], c.Members[0], c.Members[2:])
}

func TestFinishReachesAShardWhoseReplicasAreAllOutOfSight(t *testing.T) {
	c := start(t, 5)
	var unseen []*rig.Node
	for _, addr := range c.status().Shards[0].Replicas {
		unseen = append(unseen, c.At(addr))
	}
	rest := c.Others(unseen...)
	c.finishAcross(rest[0], rest[1], unseen)
	c.Mend()
	c.finishAcross(rest[1], rest[0], unseen)
}

// finishAcross cuts one node off from some others, and has a client of the bridge, which
// reaches them all, finish a job of each shard with a result on every shard.
func (c *cluster) finishAcross(bridge, one *rig.Node, others []*rig.Node) {
	t := c.t
	var results []shardline.Tuple
	for shard := range uint32(shards) {
		c.out(c.tupleOn(shard, "job")...)
		results = append(results, c.tupleOn(shard, "result"))
	}
	before := c.count(open("result")...).Waiting
	c.client = c.connect(bridge)
	c.Network.Cut(rig.Hosts(one), rig.Hosts(others...))
	for range shards {
		claim, err := c.client.Claim(c.inTime(), open("job"))
		require.NoError(t, err)
		require.NoError(t, claim.Finish(c.inTime(), shardline.Effects{Outs: results}))
	}
	require.Equal(t, before+shards*shards, c.count(open("result")...).Waiting)
}

func TestClientLeavesOneFrozenNodeAfterAnother(t *testing.T) {
	c := start(t, 3)
	for i := range 7 {
		c.out("before", i)
		c.At(c.client.Addr()).Signal(syscall.SIGSTOP)
		c.out("during", i)
		c.Mend()
	}
}

func TestEveryNodeServesOverSlowLinks(t *testing.T) {
	c := start(t, 3)
	var clients []*shardline.Client
	for _, n := range c.Members {
		clients = append(clients, c.connect(n))
	}
	c.Network.Set(rig.Hosts(c.Members[0]), rig.Hosts(c.Members[1]), network.State{Delay: 200 * time.Millisecond})
	c.Network.Set(rig.Hosts(c.Members[2]), rig.Hosts(c.Members[0]), network.State{Delay: 400 * time.Millisecond})
	for _, client := range clients {
		_, found, err := client.Inp(c.inTime(), open("absent"))
		require.NoError(t, err)
		require.False(t, found)
	}
}
