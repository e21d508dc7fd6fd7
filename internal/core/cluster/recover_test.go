package cluster_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/cluster/recovery"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/tools/operator"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

var errInterrupted = errors.New("interrupted")

// recoveryAmong is the command of an operator who reaches only these nodes, and starts from the first.
func (r *rig) recoveryAmong(nodes []*testNode) operator.Recovery {
	return operator.Recovery{
		Addrs: []string{nodes[0].Addr()}, AcceptLoss: true, Now: nodes[0].Life().Wall, Random: r.Rand.Uint64,
		Announce: func(operator.Findings) {},
		Ask: func(addr, command string, request, reply any) error {
			if body, _ := json.Marshal(request); len(body) > limits.RequestBytes {
				return errcode.New(errcode.TooLarge, "the request is over the limit")
			}
			for _, n := range nodes {
				if n.Addr() == addr && n.Life() != nil {
					return r.admin(n, command, request, reply)
				}
			}
			return errcode.New(errcode.Unavailable, "no answer")
		},
		Each: func(count int, do func(int)) {
			for i := range count {
				do(i)
			}
		},
		Wait: func(d time.Duration) error {
			r.Run(d)
			return r.Err()
		},
	}
}

func (r *rig) recovery(n *testNode) operator.Recovery {
	return r.recoveryAmong(append([]*testNode{n}, r.nodes...))
}

func (r *rig) recover(n *testNode) operator.Findings {
	r.t.Helper()
	found, err := r.recovery(n).Run()
	require.NoError(r.t, err)
	return found
}

func (r *rig) listLosses(n *testNode) operator.Findings {
	r.t.Helper()
	command := r.recovery(n)
	command.AcceptLoss = false
	found, err := command.Run()
	require.ErrorIs(r.t, err, operator.ErrNeedsConsent)
	return found
}

// beforeOrder has the command call do just before it gives its order with this number. If do fails, the command stops there.
func beforeOrder(command operator.Recovery, number int, do func() error) operator.Recovery {
	ask := command.Ask
	var stopped error
	command.Ask = func(addr, name string, request, reply any) error {
		if name != admin.InspectNode {
			if number--; number == -1 {
				stopped = do()
			}
		}
		if stopped != nil {
			return stopped
		}
		return ask(addr, name, request, reply)
	}
	return command
}

// loseSecondCount leaves two of three nodes running. Each shard has counted twice, and they know only of the first time.
func loseSecondCount(t *testing.T, shards int) (r *rig, left []*testNode, gone *testNode) {
	r = found(t, 3, cluster.Config{Shards: shards})
	left, gone = r.nodes[:2], r.nodes[2]
	r.requireCounts(1)
	r.Run(time.Second)
	first, second := left[0].Disk.Backup(), left[1].Disk.Backup()
	r.requireCounts(2)
	r.kill(r.nodes...)
	left[0].Disk.Restore(first)
	left[1].Disk.Restore(second)
	r.start(left...)
	r.Run(time.Second)
	return r, left, gone
}

// requireCounts counts once on every shard.
func (r *rig) requireCounts(want uint64) {
	r.t.Helper()
	for shard := range uint32(r.base.Shards) {
		require.Equal(r.t, want, r.count(shard), "shard %d", shard)
	}
}

func TestARecoveryListsItsLossesAndChangesNothingWithoutConsent(t *testing.T) {
	r, left, gone := loseSecondCount(t, 4)
	listed := r.listLosses(left[0])
	assert.Len(t, listed.Losses, 4)
	assert.Equal(t, gone.Addr(), listed.Absent[0].Addr)
	require.ErrorContains(t, r.admin(left[0], admin.VouchNode, admin.Consent{AcceptLoss: true}, nil), "shardline recover")
	require.ErrorContains(t, r.admin(left[0], admin.RebuildCatalog, admin.Consent{AcceptLoss: true}, nil), "shardline recover")
	gone.Start()
	require.False(t, r.recover(left[0]).Needed)
	r.requireCounts(3)
}

func TestANodeThatARecoveryLeftOutIsAStrangerAndKeepsItsData(t *testing.T) {
	r, left, gone := loseSecondCount(t, 4)
	r.recover(left[0])
	gone.Start()
	r.Run(20 * time.Second)
	r.requireCounts(2)
	require.NoError(t, gone.err)
	assert.Equal(t, 4, gone.Stats().Replicas)
	require.False(t, r.recover(gone).Needed, "the command goes on to the later branch")

	gone.startEmpty(left[0])
	r.whole(20 * time.Second)
	r.kill(left[0])
	r.requireCounts(3)
}

func TestNodesThatARecoveryLeftOutServeNothingBesideIt(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 6, Replicas: replicas})
			r.Run(10 * time.Second)
			left, gone := r.nodes[0], r.nodes[1:]
			r.kill(gone...)
			r.recover(left)
			r.start(gone...)
			r.Run(3 * time.Second)
			for _, n := range gone {
				require.ErrorContains(t, n.Unready(), "went on without this node")
				require.NotEmpty(t, n.counters)
				for _, c := range n.counters {
					require.False(t, c.leading)
				}
			}
		})
	}
}

func TestARehearsedRecoveryCostsTheOriginalNothing(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 2})
	n, others := r.nodes[0], slices.Clone(r.nodes[1:])
	r.requireCounts(1)
	r.Run(time.Second)
	r.kill(others...)
	own := n.Disk.Backup()
	r.recover(n)
	added := r.add(nil)
	r.Run(3 * time.Second)
	r.requireCounts(2)
	r.requireCounts(3)

	r.start(others...)
	r.Run(10 * time.Second)
	r.kill(n, added)
	n.Disk.Restore(own)
	n.Start()
	r.whole(10 * time.Second)
	r.requireCounts(2)
}

func TestOnlyTheListedShardsLoseAnything(t *testing.T) {
	const shards = 16
	r := found(t, 7, cluster.Config{Shards: shards, RebuildAfter: 3 * time.Second})
	r.requireCounts(1)
	r.Run(time.Second)
	gone := slices.DeleteFunc(slices.Clone(r.nodes), func(n *testNode) bool { return n.counters[0] == nil })
	r.kill(gone...)
	losses := r.recover(r.running()[0]).Losses
	require.Less(t, len(losses), shards)
	r.whole(time.Minute)
	for shard := range uint32(shards) {
		lost := len(slices.DeleteFunc(slices.Clone(gone), func(n *testNode) bool { return n.counters[shard] == nil }))
		i := slices.IndexFunc(losses, func(l recovery.Loss) bool { return l.Shard == shard })
		require.Equal(t, lost >= 2, i >= 0)
		require.Equal(t, lost == 3, i >= 0 && losses[i].Empty)
		require.EqualValues(t, 2-lost/3, r.count(shard))
	}
}

func TestARecoveredShardServesOnlyOnceTwoDisksHaveIt(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 2})
	r.requireCounts(1)
	r.Run(time.Second)
	n := r.nodes[0]
	r.kill(r.nodes[1:]...)
	r.recover(n)
	r.Run(10 * time.Second)
	require.Nil(t, r.leader(0))
	require.Error(t, n.Unready())
	assert.Contains(t, strings.Join(r.status(n).Advice, "\n"), "2 shards wait until 2 nodes have a copy")

	r.add(nil)
	r.within(5*time.Second, "the node is ready", func() bool { return n.Unready() == nil })
	r.requireCounts(2)
	r.add(nil)
	r.whole(20 * time.Second)
}

func TestADiskFromJustAfterARecoveryNeverGoesOnByItself(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	n := r.nodes[0]
	r.kill(r.nodes[1:]...)
	r.recover(n)
	r.Run(2 * time.Second)
	alone := n.Disk.Backup()
	later := []*testNode{r.add(nil), r.add(nil)}
	r.whole(20 * time.Second)
	r.requireCounts(1)

	r.kill(later...)
	n.PowerOff()
	n.Disk.Restore(alone)
	n.Start()
	r.Run(10 * time.Second)
	require.Zero(t, n.Stats().Consensus.Leaders)
	r.start(later...)
	r.whole(20 * time.Second)
	r.requireCounts(2)
}

func TestAnInterruptedRecoveryIsFinishedByRepeatingIt(t *testing.T) {
	stops := map[string]func(*testNode){"nothing": nil, "a crash": (*testNode).Kill, "a power cut": (*testNode).PowerOff}
	for name, stop := range stops {
		for orders := 1; orders <= 3; orders++ {
			t.Run(fmt.Sprint(name, " after ", orders, " orders"), func(t *testing.T) {
				r, left, _ := loseSecondCount(t, 4)
				_, err := beforeOrder(r.recovery(left[0]), orders, func() error { return errInterrupted }).Run()
				require.ErrorAs(t, err, &operator.UnfinishedError{})
				for _, n := range left {
					if stop != nil {
						stop(n)
						n.Start()
					}
				}
				r.Run(time.Second)
				require.ErrorContains(t, left[orders/3].Unready(), "shardline recover")
				r.recover(left[1])
				r.requireCounts(2)
			})
		}
	}
}

func TestARecoveryOutlivesAPowerCutAtAnyMoment(t *testing.T) {
	for stage := time.Duration(0); stage < 300*time.Millisecond; stage = stage*5/4 + 2*time.Millisecond {
		t.Run(stage.String(), func(t *testing.T) {
			r, left, _ := loseSecondCount(t, 2)
			command := r.recovery(left[0])
			ask, entries := command.Ask, 0
			command.Ask = func(addr, name string, request, reply any) error {
				if name != admin.EnterBranch || entries == len(left) {
					return ask(addr, name, request, reply)
				}
				n := left[entries]
				body, _ := json.Marshal(request)
				n.Life().Post(func() { n.Admin(name, body, func([]byte, error) {}) })
				if entries++; entries == len(left) {
					r.Run(stage)
					left[0].PowerOff()
					left[1].PowerOff()
					r.start(left...)
				}
				return errInterrupted
			}
			_, err := command.Run()
			require.NoError(t, err)
			r.requireCounts(2)
		})
	}
}

func TestTwoRecoveriesAtOnceEndInOneBranch(t *testing.T) {
	for first := range 4 {
		for second := 1; second <= 4; second++ {
			t.Run(fmt.Sprint(first, " orders of one and ", second, " of the other"), func(t *testing.T) {
				r, left, _ := loseSecondCount(t, 2)
				_, err := beforeOrder(r.recovery(left[0]), first, func() error {
					_, _ = beforeOrder(r.recovery(left[1]), second, func() error { return errInterrupted }).Run()
					return nil
				}).Run()
				require.NoError(t, err)
				r.requireCounts(2)
			})
		}
	}
}

func TestARecoveryKeepsANodeThatItInspectedJustBeforeAnotherRecovery(t *testing.T) {
	for answers := 1; answers <= 4; answers++ { // Two looks ask two nodes each.
		t.Run(fmt.Sprint("after ", answers, " answers"), func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 2})
			best, behind := r.nodes[0], r.nodes[1]
			r.requireCounts(1)
			r.Run(time.Second)
			behind.PowerOff()
			r.Run(2 * time.Second)
			r.requireCounts(2)
			best.PowerOff()
			r.nodes[2].PowerOff()
			r.start(best, behind)
			r.Run(time.Second)

			command := r.recovery(best)
			ask, left := command.Ask, answers
			command.Ask = func(addr, name string, request, reply any) error {
				if err := ask(addr, name, request, reply); err != nil {
					return err
				}
				if left--; left == 0 {
					heal := r.Net.Isolate(behind.Machine) // It gets no copy until the other run has ended.
					r.recover(best)
					heal()
				}
				return nil
			}
			found, err := command.Run()
			require.NoError(t, err)
			assert.ElementsMatch(t, []string{best.Addr(), behind.Addr()}, found.Nodes)
			r.nodes[2].startEmpty(behind)
			r.Run(5 * time.Second)
			r.requireCounts(3)
		})
	}
}

func TestNodesThatReturnBeforeAnInterruptedRecoveryIsRepeatedSaveTheirWrites(t *testing.T) {
	r, left, gone := loseSecondCount(t, 2)
	_, err := beforeOrder(r.recovery(left[0]), 2, func() error { return errInterrupted }).Run()
	require.Error(t, err)
	gone.Start()
	found := r.recover(left[0])
	require.Empty(t, found.Losses)
	r.requireCounts(3)
}

func TestARecoveryDoesNotShutOutANodeThatStopsMeanwhile(t *testing.T) {
	r, left, _ := loseSecondCount(t, 2)
	_, err := beforeOrder(r.recovery(left[0]), 1, func() error {
		left[1].Kill()
		return nil
	}).Run()
	require.ErrorContains(t, err, left[1].Addr()+" no longer takes part")
	left[1].Start()
	r.recover(left[0])
	r.requireCounts(2)
}

func TestARecoveryRefusesToShutOutANodeThatOnlyItsOperatorCannotReach(t *testing.T) {
	r, left, _ := loseSecondCount(t, 1)
	_, err := r.recoveryAmong(left[:1]).Run()
	require.ErrorContains(t, err, "hears from "+left[1].Addr())
}

func TestAGatewayThatRemembersLaterStartsDoesNotUndoARecovery(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 4})
	left := r.nodes[:2]
	gateway := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
	r.whole(10 * time.Second)
	r.Run(2 * time.Second)
	first, second := left[0].Disk.Backup(), left[1].Disk.Backup()
	for _, n := range slices.Concat(left, left, left) {
		n.PowerOff()
		n.Start()
		r.whole(10 * time.Second)
		r.status(gateway)
	}
	r.kill(r.nodes...)
	left[0].Disk.Restore(first)
	left[1].Disk.Restore(second)
	r.start(left...)
	r.recover(left[0])
	lives := []*world.Life{left[0].Life(), left[1].Life()}

	gateway.Start()
	r.Run(15 * time.Second)
	r.requireCounts(1)
	require.True(t, lives[0] == left[0].Life() && lives[1] == left[1].Life(), "a node restarted as superseded")
	require.NoError(t, gateway.Unready())
}

func TestAFormerVoterThatReturnsDoesNotSpoilARecovery(t *testing.T) {
	// It prunes its replicas by the gateway's catalog, at about the time at which the others ask it to vouch for them.
	var delays []time.Duration
	for delay := time.Duration(0); delay < 3*time.Second; delay += 130 * time.Millisecond {
		delays = append(delays, delay)
	}
	// Here the old disks have just had the time to vouch for all the groups, and the catalog's.
	for _, delay := range append(delays, 161*time.Millisecond, 182*time.Millisecond, 203*time.Millisecond) {
		t.Run(delay.String(), func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 16, RebuildAfter: time.Second})
			left, former := r.nodes[:2], r.nodes[2]
			r.requireCounts(1)
			r.Run(time.Second)
			first, second := left[0].Disk.Backup(), left[1].Disk.Backup()
			former.Kill()
			successor, gateway := r.add(nil), r.add(func(c *cluster.Config) { c.GatewayOnly = true })
			r.whole(30 * time.Second)
			r.requireCounts(2)
			r.kill(successor, left[0], left[1])
			left[0].Disk.Restore(first)
			left[1].Disk.Restore(second)
			r.start(left...)
			r.Run(delay)
			former.Start()
			r.Run(2 * time.Second)

			r.recover(left[0])
			r.whole(30 * time.Second)
			left[0].Kill()
			r.requireCounts(2)
			r.Run(2 * time.Second)
			for shard := range uint32(16) {
				leader, _ := gateway.Leader(shard)
				require.Equal(t, r.leader(shard).Self(), leader)
			}
		})
	}
}
