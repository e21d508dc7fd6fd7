package consensus

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

var (
	chaosSeeds = flag.Uint64("seeds", 24, "how many seeds TestChaos runs")
	firstSeed  = flag.Uint64("first", 0, "the first of them")
)

func TestChaos(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*chaosSeeds; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			runChaos(t, seed)
		})
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	require.Equal(t, runChaos(t, 1).packetDigest, runChaos(t, 1).packetDigest)
}

// chaos strikes at random. Each machine checks safety as it goes.
type chaos struct {
	*world
	// targets says where each group's voters should be.
	targets [][]*node
	// victims are the minority whose disks may go wrong until all are repaired.
	victims []*victim
	// steer takes a step towards a group's target, and reports whether it is there.
	steer func(w *world, group uint32, want ...*node) bool
}

type victim struct {
	*node
	copied *vfs.MemFS
}

func runChaos(t *testing.T, seed uint64) *world { return runChaosWith(t, seed, (*world).replace) }

func runChaosWith(t *testing.T, seed uint64, steer func(*world, uint32, ...*node) bool) *world {
	const groups = 3
	voters := []int{3, 5, 3, 5, 3, 1, 2}[seed%7]
	c := &chaos{steer: steer, world: newWorld(t, seed, voters+1, voters, groups, func(config *Config) {
		config.RetainBytes >>= seed % 5
	})}
	var loads []*load
	for group := range uint32(groups) {
		c.targets = append(c.targets, c.nodes[:voters])
		loads = append(loads, c.startLoad(group, 10*ms<<(3*group), 600))
	}
	for range 3 {
		c.victims = nil
		for _, slot := range c.random.Perm(len(c.nodes))[:(voters-1)/2] {
			c.victims = append(c.victims, &victim{node: c.nodes[slot]})
		}
		for range 12 {
			c.strike()
			for range c.random.IntN(12) {
				c.run(c.upTo(60 * ms))
				c.move()
			}
		}
		c.recover()
		if c.random.IntN(3) == 0 {
			for _, v := range c.victims {
				v.kill()
				v.wipe()
				v.start()
			}
			c.recover()
		}
	}
	for group, l := range loads {
		l.stopped = true
		c.write(uint32(group), 1, 10)
	}
	c.until("all to agree", 35*time.Second, c.settled)
	c.until("quiet", time.Second, func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return len(n.host.ticking)+n.host.Unvouched() > 0 })
	})
	return c.world
}

func (c *chaos) pick() *node { return c.nodes[c.random.IntN(len(c.nodes))] }

func (c *chaos) strike() {
	n := c.pick()
	if leader := c.leader(0); leader != nil && c.random.IntN(2) == 0 {
		n = leader
	}
	switch c.random.IntN(17) {
	case 0:
		n.kill()
	case 1:
		n.cutPower()
	case 2:
		n.frozen = n.host != nil
	case 3:
		n.stuck = n.host != nil
	case 4:
		n.storeFull.Store(n.host != nil)
		n.full.Store(n.host != nil && c.random.IntN(2) == 0)
	case 5:
		c.isolate(n)
	case 6:
		c.cut[[2]int{n.slot, c.pick().slot}] = true
	case 7:
		c.lossPercent, c.maxDelay = 1+c.random.IntN(30), c.upTo(300*ms)
	case 8:
		group := c.random.IntN(len(c.targets))
		c.targets[group] = slices.DeleteFunc(slices.Clone(c.nodes), func(other *node) bool { return other == n })
	case 9:
		if n.host != nil && !n.frozen {
			_ = n.host.Transfer(0, 0)
		}
	case 10, 11:
		c.rollBack()
	case 12:
		for _, n := range c.nodes {
			n.cutPower()
		}
		c.cure()
	case 13:
		c.rollBackAllButOneWitness()
	default:
		c.cure()
	}
}

// rollBack copies or restores the disks of some victims, most often of all at once.
func (c *chaos) rollBack() {
	for _, v := range c.victims {
		switch {
		case len(c.victims) > 1 && c.random.IntN(4) == 0:
		case v.copied == nil:
			v.copied = v.backup()
		default:
			v.restore(v.copied.CrashClone(vfs.CrashCloneCfg{}), c.random.IntN(2) == 0)
		}
	}
}

// rollBackAllButOneWitness lets the victims and a leader commit alone. Then the leader
// stops, the victims forget, and only nodes that saw nothing are there to ask.
func (c *chaos) rollBackAllButOneWitness() {
	c.cure()
	c.run(c.upTo(time.Second))
	witness := c.leader(0)
	if witness == nil {
		return
	}
	for _, n := range c.nodes {
		if n != witness && !slices.ContainsFunc(c.victims, func(v *victim) bool { return v.node == n }) {
			c.isolate(n)
		}
	}
	for _, v := range c.victims {
		v.copied = v.backup()
	}
	c.run(c.upTo(100 * ms))
	witness.kill()
	c.rollBack()
	c.heal()
	c.run(c.upTo(2 * time.Second))
}

func (c *chaos) cure() {
	c.heal()
	c.lossPercent = 0
	for _, n := range c.nodes {
		n.resume()
		if n.host == nil {
			n.start()
		}
	}
}

func (c *chaos) move() (done bool) {
	done = true
	for group, target := range c.targets {
		done = c.steer(c.world, uint32(group), target...) && done
	}
	return done
}

func (c *chaos) recover() {
	c.cure()
	c.until("the groups to recover", 10*time.Second, func() bool {
		c.prune()
		return c.move() && c.whole()
	})
}

// whole reports whether every replica is repaired, so that other disks may go wrong.
func (c *chaos) whole() bool {
	for group, target := range c.targets {
		for _, n := range target {
			if n.machines[uint32(group)] == nil || n.host.Unvouched() > 0 {
				return false
			}
		}
	}
	return true
}

func (c *chaos) prune() {
	for group := range uint32(len(c.targets)) {
		if leader := c.leader(group); leader != nil {
			status, _ := leader.host.Status(group)
			for _, n := range c.nodes {
				n.host.Prune(group, status.Membership)
			}
		}
	}
}
