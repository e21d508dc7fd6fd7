package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// TestChaos brings every node back before it expects a leader. Here one stays dead, and every disk is sound.
func TestABareMajorityGetsALeaderAfterChaos(t *testing.T) {
	strikeDownToABareMajority(t, (*chaos).strikeNoDisk)
}

func TestABareMajorityGetsALeaderAfterConnectionsBroke(t *testing.T) {
	strikeDownToABareMajority(t, func(c *chaos) {
		c.strikeNoDisk()
		for range 4 {
			c.after(c.upTo(2*time.Second), func() { c.pick().breakConnection(c.pick()) })
		}
	})
}

func strikeDownToABareMajority(t *testing.T, strike func(*chaos)) {
	for seed := *firstSeed; seed < *firstSeed+*chaosSeeds; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			voters := []int{3, 3, 5}[seed%3]
			c := &chaos{steer: (*world).swap, world: newWorld(t, seed, voters+1, voters, 1)}
			c.targets = [][]*node{c.nodes[:voters]}
			c.startLoad(0, 10*ms, 600)
			for range 2 + c.random.IntN(12) {
				strike(c)
				for range c.random.IntN(20) {
					c.run(c.upTo(100 * ms))
					c.move()
				}
			}
			c.cure()
			for range voters / 2 {
				c.pick().kill()
			}
			commands := c.ledgers[0].commands()
			c.until("new commits", 10*time.Second, func() bool { return c.ledgers[0].commands() > commands+100 })
		})
	}
}

func (c *chaos) strikeNoDisk() {
	n := c.pick()
	if leader := c.leader(0); leader != nil && c.random.IntN(2) == 0 {
		n = leader
	}
	switch c.random.IntN(7) {
	case 0:
		n.kill()
	case 1:
		n.frozen = n.host != nil
	case 2:
		c.isolate(n)
	case 3:
		c.cut[[2]int{n.slot, c.pick().slot}] = true
	case 4, 5:
		c.targets[0] = slices.DeleteFunc(slices.Clone(c.nodes), func(other *node) bool { return other == n })
	default:
		c.cure()
	}
}

// moveLeaderUnseen moves the leader's replica from the first node to the fourth, while all messages of the third, the laggard, are dropped.
func moveLeaderUnseen(t *testing.T) *world {
	w := newWorld(t, 1, 4, 3, 1)
	w.makeLeader(0, w.nodes[0])
	w.write(0, 5, 100)
	w.run(time.Second)
	w.drop = func(from, to *node, _ *message) bool { return from == w.nodes[2] || to == w.nodes[2] }
	w.until("the move", 10*time.Second, func() bool { return w.swap(0, w.nodes[1:]...) })
	return w
}

// The laggard never finds its old leader's node unreachable, as when it was only paused.
func TestARejoinerNeedsALaggardWhoseLeaderHasMovedAway(t *testing.T) {
	w := moveLeaderUnseen(t)
	rejoiner, added := w.nodes[1], w.nodes[3]
	w.write(0, 5, 100)
	w.run(time.Second)
	added.kill()
	rejoiner.kill()
	w.run(time.Second)
	w.drop = nil
	rejoiner.start()
	w.until("a leader", 10*time.Second, func() bool { return w.leader(0) != nil })
	w.write(0, 1, 100)
}

// No majority that the laggard knows is left to confirm its new connection with its old leader's node.
func TestALaggardGivesUpALeaderThatItIgnores(t *testing.T) {
	w := moveLeaderUnseen(t)
	old, third, laggard := w.nodes[0], w.nodes[1], w.nodes[2]
	w.makeLeader(0, third)
	third.kill()
	w.run(time.Second)
	laggard.breakConnection(old)
	w.drop = nil
	w.until("a leader", 10*time.Second, func() bool { return w.leader(0) != nil })
	w.write(0, 1, 100)
}
