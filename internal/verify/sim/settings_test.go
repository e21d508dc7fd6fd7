package sim

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// playSettings runs a script on three nodes with four shards, and a fourth node that is only a gateway.
func playSettings(t *testing.T, script func(*simulation, *world.Task, *client)) {
	t.Parallel()
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		s.shape = shape{nodes: 3, gateways: 1, replicas: 3, shards: 4, logBytes: 1 << 20, rebuildAfter: time.Hour}
		s.startServers()
		s.mend(task)
		s.space = 1
		script(s, task, s.newClient())
	})
	require.NoError(t, err)
}

func (c *client) mustSet(task *world.Task, request setting) {
	if reply := c.set(task, request); reply.Code != "" {
		c.s.unexpected("a setting", reply)
	}
}

func (c *client) showBag(task *world.Task, pattern []byte) (bag admin.BagSpan) {
	_ = json.Unmarshal(c.must(task, wire.Request{Op: wire.OpBag, Pattern: pattern}).Body, &bag)
	return bag
}

func quotaSetting(space string, bytes int64) setting {
	return func(version admin.Version) wire.Request {
		body, _ := json.Marshal(admin.SpaceChange{Name: space, MaxBytes: &bytes, Version: version})
		return wire.Request{Op: wire.OpAdmin, Name: admin.SetSpace, Body: body}
	}
}

// The later setting changes nothing, so only its version can keep the earlier one out.
func TestADelayedSettingUndoesNoLaterOne(t *testing.T) {
	playSettings(t, func(s *simulation, task *world.Task, c *client) {
		jobs := encode("job", tuple.Int)
		bag := func(choice admin.BagChoice) setting { return bagSetting(s.space, jobs, choice) }
		state := func() string {
			return fmt.Sprintf("%s %+v", c.admin(task, admin.ListSpaces, nil), c.showBag(task, jobs))
		}
		for _, pair := range [][2]setting{
			{pauseSetting(admin.Unpause, admin.DefaultSpace, jobs), pauseSetting(admin.Pause, admin.DefaultSpace, jobs)},
			{pauseSetting(admin.Pause, admin.DefaultSpace, jobs), pauseSetting(admin.Unpause, admin.DefaultSpace, jobs)},
			{quotaSetting(admin.DefaultSpace, 1<<20), quotaSetting(admin.DefaultSpace, 0)},
			{bag(admin.BagChoice{Width: admin.Wide}), bag(admin.BagChoice{Width: admin.Ordered})},
			{bag(admin.BagChoice{Keep: 1}), bag(admin.BagChoice{Keep: admin.KeepAll})},
		} {
			given, later := pair[0], pair[1]
			c.mustSet(task, later)
			want := state()
			for _, delay := range []time.Duration{0, time.Millisecond, 5 * time.Millisecond, 50 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second, time.Minute} {
				s.abandonSetting(task, given, delay)
				c.mustSet(task, later)
				if delay == time.Minute { // No leader remembers the later setting then.
					for _, v := range s.servers[:3] {
						v.Kill()
						v.start()
						s.mend(task)
					}
				}
				task.Sleep(delay+time.Second, delay+time.Second)
				got := state()
				s.require(got == want, "a setting that was given up undid a later one", func() string { return fmt.Sprint(delay, " ", got) })
			}
		}
	})
}

func TestASettingIsRefusedOnlyIfItsVersionHasPassed(t *testing.T) {
	playSettings(t, func(s *simulation, task *world.Task, c *client) {
		a, b := encode("a", tuple.Int), encode("b", tuple.Int)
		expect := func(request wire.Request, want errcode.Code) {
			reply := c.do(task, request)
			s.require(reply.Code == string(want), "a setting got the wrong answer", func() string { return fmt.Sprintf("%q to %s", reply.Code, request.Body) })
		}
		version := c.readVersion(task)
		expect(pauseSetting(admin.Unpause, admin.DefaultSpace, a)(version), "")
		s.require(c.readVersion(task) > version, "a setting that changed nothing left the version", s.openCalls)
		expect(pauseSetting(admin.Pause, admin.DefaultSpace, a)(version), errcode.Conflict)
		expect(pauseSetting(admin.Pause, admin.DefaultSpace, b)(version), "")
		expect(quotaSetting(admin.DefaultSpace, 1<<20)(version), "")
		expect(quotaSetting(admin.DefaultSpace, 1<<30)(version), errcode.Conflict)
		expect(quotaSetting(admin.DefaultSpace, 1<<30)(c.readVersion(task)+1000), errcode.Conflict)
	})
}

func TestHundredsOfSettingsAtOnceAllEnd(t *testing.T) {
	playSettings(t, func(s *simulation, task *world.Task, c *client) {
		atOnce := func(settings []setting) {
			left := len(settings)
			for _, each := range settings {
				s.Spawn(func(task *world.Task) {
					s.newClient().mustSet(task, each)
					left--
				})
			}
			s.require(task.Await(time.Minute, func() bool { return left == 0 }), "settings are stuck", s.openCalls)
		}
		var different, contrary []setting
		for i := range limits.SpacePauses {
			name := fmt.Sprint("bag", i)
			different = append(different,
				pauseSetting(admin.Pause, admin.DefaultSpace, encode(name, tuple.Int)),
				pauseSetting(admin.Unpause, admin.DefaultSpace, encode(name, tuple.String)),
				bagSetting(s.space, encode(name, tuple.Int), admin.BagChoice{Keep: i + 1}),
				bagSetting(s.space, encode(name, tuple.String), admin.BagChoice{Width: admin.Ordered}),
				quotaSetting(c.createSpace(task, admin.Space{Name: name}).Name, 1<<30))
			contrary = append(contrary, quotaSetting(admin.DefaultSpace, int64(i+1)<<30), bagSetting(s.space, encode("one", tuple.Int), admin.BagChoice{Keep: i + 1}))
		}
		atOnce(different)
		s.require(s.counts["settings that read their version again"] == 0, "settings of different things were in conflict", s.openCalls)
		for i := range limits.SpacePauses {
			s.require(c.showBag(task, encode(fmt.Sprint("bag", i), tuple.Int)).Keep == uint32(i+1), "a cap is missing", s.openCalls)
		}
		atOnce(contrary)
	})
}

// The caller and its gateway die after ever more time, until the setting ends first. So do all other nodes in every other run.
func TestAnInterruptedCapIsSetWhollyOrNotAtAll(t *testing.T) {
	playSettings(t, func(s *simulation, task *world.Task, c *client) {
		gateway, outcomes := s.servers[3], map[string]int{}
		for round := 0; outcomes["answered"] < 2; round++ {
			name := fmt.Sprint("bag", round)
			bag := encode(name, tuple.Int)
			c.must(task, wire.Request{Op: wire.OpOut, Tuples: append(encode(name, 1), encode(name, 2)...)})
			caller := s.newClientAt(gateway)
			set := caller.start(bagSetting(s.space, bag, admin.BagChoice{Keep: 1, Confirm: true})(caller.readVersion(task)), forever)
			lifetime := time.Duration(round*round) * 20 * time.Microsecond
			task.Sleep(lifetime, lifetime)
			if !set.open() {
				outcomes["answered"]++
			}
			caller.die()
			for _, v := range s.servers {
				if v == gateway || round%2 == 1 {
					v.Kill()
					v.start()
				}
			}
			s.mend(task)
			task.Sleep(time.Second, time.Second)
			shown := c.showBag(task, bag)
			left := c.must(task, wire.Request{Op: wire.OpCount, Pattern: bag}).Count
			claim := c.do(task, wire.Request{Op: wire.OpClaim, Space: s.space, Pattern: bag})
			isSet := shown.Keep == 1 && left == 1 && claim.Code == string(errcode.Invalid)
			isUnchanged := shown.Keep == 0 && left == 2 && claim.Count == 1
			s.require(shown.Pending == nil && (isSet || isUnchanged), "a cap was left half set", func() string {
				return fmt.Sprintf("after %v: %+v, %d tuples, claim %q", lifetime, shown, left, claim.Message)
			})
			outcomes[fmt.Sprint("set: ", isSet)]++
		}
		s.require(outcomes["set: false"] > 0 && outcomes["set: true"] > outcomes["answered"], "no leader completed a cap", func() string { return fmt.Sprint(outcomes) })
	})
}

func TestLeadersCompleteACapOnceItsShardsAreBack(t *testing.T) {
	t.Parallel()
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		s.shape = shape{nodes: 5, replicas: 3, shards: 16, logBytes: 1 << 20, rebuildAfter: time.Hour}
		s.startServers()
		s.mend(task)
		s.space = 1
		view := s.servers[0].node.Cluster().View()
		// Two nodes stop, which leaves the catalog and the bag's home a majority, and some other shard none.
		losesMajority := func(group uint32, down []*server) bool {
			count := 0
			for _, id := range view.Replicas(group) {
				if id == down[0].id || id == down[1].id {
					count++
				}
			}
			return count == 2
		}
		down := s.shuffledServers()
		for hasVictim := false; !hasVictim || losesMajority(view.Shards, down); {
			down, hasVictim = s.shuffledServers(), false
			for shard := range view.Shards {
				hasVictim = hasVictim || losesMajority(shard, down)
			}
		}
		placement, name := view.Placement(view.Spaces()[0]), "bag"
		for losesMajority(placement.Home(tuple.AppendSignature(nil, tuple.Fields(encode(name, 1), nil))), down) {
			name += "'"
		}
		bag, c, caller := encode(name, tuple.Int), s.newClientAt(down[2]), s.newClientAt(down[3])
		c.must(task, wire.Request{Op: wire.OpOut, Tuples: append(encode(name, 1), encode(name, 2)...)})
		down[0].Kill()
		down[1].Kill()
		set := caller.start(bagSetting(s.space, bag, admin.BagChoice{Keep: 1, Confirm: true})(caller.readVersion(task)), forever)
		task.Sleep(10*time.Second, 10*time.Second)
		shown := c.showBag(task, bag)
		s.require(set.open() && shown.Keep == 0 && shown.Pending != nil, "a cap did not wait for a shard", s.openCalls)
		caller.die()
		down[3].Kill()
		for _, v := range s.servers {
			v.start()
		}
		s.mend(task)
		s.require(task.Await(progressTime, func() bool { return c.must(task, wire.Request{Op: wire.OpCount, Pattern: bag}).Count == 1 }), "a cap was left half set", s.openCalls)
		shown = c.showBag(task, bag)
		s.require(shown.Keep == 1 && shown.Pending == nil, "a cap was left half set", s.openCalls)
	})
	require.NoError(t, err)
}

// The bag's only claim was on a part that has closed since, so nothing but that shard's vote can refuse the cap.
func TestARefusedCapLeavesTheBagAsItWas(t *testing.T) {
	playSettings(t, func(s *simulation, task *world.Task, c *client) {
		bag := encode("job", tuple.Int)
		c.mustSet(task, bagSetting(s.space, bag, admin.BagChoice{Width: admin.Wide}))
		task.Sleep(time.Second, time.Second)
		part := c.showBag(task, bag).Shards[1]
		c.must(task, wire.Request{Op: wire.OpOut, Tuples: encode("job", 1), Attempt: &wire.Attempt{Number: 1, Shard: part}})
		c.must(task, wire.Request{Op: wire.OpFinish, Claim: &c.must(task, wire.Request{Op: wire.OpClaim, Pattern: bag}).Claims[0]})
		c.mustSet(task, bagSetting(s.space, bag, admin.BagChoice{Width: admin.Ordered}))
		s.require(task.Await(time.Minute, func() bool { return len(c.showBag(task, bag).Shards) == 1 }), "the bag did not narrow", s.openCalls)

		reply := c.set(task, bagSetting(s.space, bag, admin.BagChoice{Keep: 1, Width: admin.Auto}))
		s.require(reply.Code == string(errcode.Invalid), "a bag of jobs has got a cap", s.openCalls)
		signature := tuple.AppendSignature(nil, tuple.Fields(encode("job", 1), nil))
		s.require(c.conn.server.node.Cluster().View().Intent(s.space, signature).IsRefused, "the shards did not vote", s.openCalls)
		shown := c.showBag(task, bag)
		s.require(shown.Width == admin.Ordered && shown.Keep == 0 && shown.Pending == nil, "a refusal changed the bag", s.openCalls)
		c.mustSet(task, bagSetting(s.space, bag, admin.BagChoice{Width: admin.Wide}))
		task.Sleep(time.Second, time.Second)
		for shard := range uint32(s.shape.shards) {
			c.must(task, wire.Request{Op: wire.OpOut, Tuples: encode("job", 2), Attempt: &wire.Attempt{Number: 1, Shard: shard}})
			c.must(task, wire.Request{Op: wire.OpClaim, Pattern: bag})
		}
	})
}

func TestACapCountsWhatItDiscardsUntilItsSpaceIsEmptied(t *testing.T) {
	playSettings(t, func(s *simulation, task *world.Task, c *client) {
		bag := encode("score", tuple.Int)
		write := func(scores ...int) {
			for _, score := range scores {
				c.must(task, wire.Request{Op: wire.OpOut, Tuples: encode("score", score)})
			}
		}
		expect := func(waiting, discarded uint64) {
			var all admin.Bags
			_ = json.Unmarshal(c.admin(task, admin.ListBags, nil), &all)
			s.require(len(all.Bags) == 1 && all.Bags[0].Waiting == waiting && all.Bags[0].Discarded == discarded, "a bag has the wrong counts", func() string {
				return fmt.Sprintf("%+v", all.Bags)
			})
		}
		write(1, 2, 3)
		c.mustSet(task, bagSetting(s.space, bag, admin.BagChoice{Keep: 2, Width: admin.Ordered, Confirm: true}))
		write(0, 4) // One is kept out, and the other pushes one out.
		c.must(task, wire.Request{Op: wire.OpInp, Pattern: bag})
		expect(1, 3)
		c.mustSet(task, bagSetting(s.space, bag, admin.BagChoice{Keep: 3}))
		task.Sleep(2*time.Minute, 2*time.Minute) // for a checkpoint
		for _, v := range s.servers {
			v.Kill()
			v.start()
		}
		s.mend(task)
		expect(1, 3)

		c.admin(task, admin.EmptySpace, admin.Space{ID: s.space})
		emptied, _ := c.findSpace(task, admin.DefaultSpace)
		s.space = emptied.ID
		write(1, 2, 3, 4, 5)
		expect(5, 0)
		s.require(c.showBag(task, bag).Width == admin.Ordered, "an emptied space has lost a width", s.openCalls)
	})
}
