package sim

import (
	"encoding/json"
	"fmt"
	"strings"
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

// playQuotaScript runs a script on several clusters, with no faults.
func playQuotaScript(t *testing.T, seeds uint64, script func(*quotaRun, *world.Task, *client)) {
	t.Parallel()
	for seed := range seeds {
		_, err := perform(seed, nil, func(s *simulation, t *world.Task) {
			c := s.foundWithSpace(t, "limited")
			script(&quotaRun{simulation: s, limited: admin.Space{ID: s.space, Name: "limited"}}, t, c)
			s.stopped = true
		})
		require.NoError(t, err, "seed %d", seed)
	}
}

func TestGroupsDoNotPassAQuota(t *testing.T) {
	playQuotaScript(t, 60, func(q *quotaRun, t *world.Task, c *client) {
		q.setQuota(t, c, quotaBytes)
		writers := 40
		for range writers {
			q.Spawn(func(t *world.Task) {
				for stored := true; stored; {
					t.Sleep(0, 5*time.Millisecond)
					last, member := encode("last", 0), encode("b", 0, make([]byte, 150))
					group := wire.Request{Op: wire.OpOut, Space: q.space, Tuples: wire.Schedule{}.AppendGroup(nil, last, member)}
					if stored = q.succeeded("a group", c.do(t, group), true); stored {
						q.bytes += int64(len(last) + len(member))
					}
				}
				writers--
			})
		}
		q.require(t.Await(progressTime, func() bool { return writers == 0 }), "groups are stuck", q.openCalls)
		q.require(q.bytes <= quotaBytes+quotaBytes/limits.QuotaWriteMargin, fmt.Sprint("groups have stored ", q.bytes, " bytes"), q.openCalls)
	})
}

// The link that is cut may be the one over which the target books its room.
func TestMovesDoNotPassAQuotaBesideACutLink(t *testing.T) {
	playQuotaScript(t, 40, func(q *quotaRun, t *world.Task, c *client) {
		q.setQuota(t, c, quotaBytes)
		from := c.createSpace(t, admin.Space{Name: "source"}).ID
		job := encode(q.Rand.IntN(100), make([]byte, quotaBytes/4))
		for range 20 {
			c.do(t, wire.Request{Op: wire.OpOut, Space: from, Tuples: job})
		}
		t.Sleep(5*time.Second, 5*time.Second)
		if all := q.shuffledServers(); len(all) > 2 {
			q.After(3*time.Second, q.Net.Split([]*world.Machine{all[0].Machine}, []*world.Machine{all[1].Machine}))
		}
		var moved uint64
		for range 20 {
			moved += c.do(t, wire.Request{Op: wire.OpMove, Space: from, ToSpace: q.space, Pattern: job}).Count
		}
		q.require(moved == 4 || moved == 5, fmt.Sprint("moves have stored ", moved, " quarters of the quota"), q.openCalls)
	})
}

func TestTuplesOnTheirWayStopNoClaimUnderAQuota(t *testing.T) {
	playQuotaScript(t, 30, func(q *quotaRun, t *world.Task, c *client) {
		q.setQuota(t, c, quotaBytes)
		from, bag := c.createSpace(t, admin.Space{Name: "source"}).ID, q.Rand.IntN(100)
		job := encode(bag, make([]byte, quotaBytes*4/5))
		c.do(t, wire.Request{Op: wire.OpOut, Space: from, Tuples: job})
		t.Sleep(5*time.Second, 5*time.Second)
		c.start(world.Pick(q.World,
			wire.Request{Op: wire.OpMove, Space: from, ToSpace: q.space, Pattern: job},
			wire.Request{Op: wire.OpOut, Space: q.space, Tuples: wire.Schedule{}.AppendGroup(nil, encode("last", 0), job)},
		), forever)
		for range 20 {
			reply := c.do(t, wire.Request{Op: wire.OpClaim, Space: q.space, Pattern: job})
			q.require(reply.Code == "", "a claim was refused: "+reply.Message, q.openCalls)
			c.do(t, wire.Request{Op: wire.OpRelease, Space: q.space, Claim: &reply.Claims[0]})
		}
	})
}

// A shard that does not answer may be cut off, and still take writes.
func TestAQuotaIsConfirmedOnlyOnceEveryShardEnforcesIt(t *testing.T) {
	t.Parallel()
	_, err := perform(0, nil, func(s *simulation, t *world.Task) {
		o, _ := s.newOutage(t)
		heal := o.begin()
		for !o.gateway.ask(t, admin.ListMembers, nil, nil) { // The outage must spare the catalog, which every change needs.
			heal()
			s.mend(t)
			heal = o.begin()
		}
		c := s.newClientAt(o.gateway)
		set := func(change admin.SpaceChange, maxWait time.Duration) *call {
			change.Name = "keyed"
			body, _ := json.Marshal(change)
			return c.start(wire.Request{Op: wire.OpAdmin, Name: admin.SetSpace, Body: body}, maxWait)
		}
		for _, change := range []admin.SpaceChange{{MaxBytes: new(int64(0))}, {Share: new(2)}} {
			s.require(set(change, 10*time.Second).wait(t).Code == "", "a change that limits nothing waits for a shard", s.openCalls)
		}
		quota := admin.SpaceChange{MaxBytes: new(int64(quotaBytes))}
		patient := set(quota, forever)
		s.require(set(quota, 10*time.Second).wait(t).Code == string(errcode.OutcomeUnknown), "a quota was confirmed without a shard", s.openCalls)
		heal()
		s.require(t.Await(mendTime, func() bool { return !patient.open() }) && patient.reply.Code == "", "a quota was never confirmed", s.openCalls)
	})
	require.NoError(t, err)
}

func TestALoweredQuotaRefusesNothingThatFits(t *testing.T) {
	playQuotaScript(t, 8, func(q *quotaRun, t *world.Task, c *client) {
		q.setQuota(t, c, 500<<30)
		for range 4 {
			q.actor(q.newClient(), func(t *world.Task, c *client) { q.succeeded("an out", q.startOut(c).wait(t), false) })
		}
		t.Sleep(time.Second, time.Second)
		q.setQuota(t, c, 10<<20)
		t.Sleep(time.Second, time.Second)
	})
}

// Two nodes stay down while the others restart, so no leader remembers what was booked.
func TestAQuotaHoldsWhileShardsAreDown(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		_, err := perform(seed, nil, func(s *simulation, t *world.Task) {
			o, operator := s.newOutage(t)
			q := &quotaRun{simulation: s, limited: operator.createSpace(t, admin.Space{Name: "limited"})}
			q.setQuota(t, operator, quotaBytes)
			servers := s.servers[:5]
			for _, v := range servers {
				v.Kill()
			}
			for _, v := range servers[:3] {
				v.start()
			}
			t.Sleep(5*time.Second, 5*time.Second)
			c := s.newClientAt(servers[0])
			for bag := range 100 {
				o.waiting = append(o.waiting, c.start(wire.Request{Op: wire.OpOut, Space: q.limited.ID, Tuples: encode(bag, make([]byte, 396))}, forever))
			}
			t.Sleep(5*time.Second, 5*time.Second)
			for _, v := range servers[3:] {
				v.start()
			}
			for _, out := range o.waiting {
				q.awaitOut(t, out)
			}
			isFull := q.bytes >= quotaBytes-quotaBytes/50 && q.bytes <= quotaBytes+quotaBytes/limits.QuotaWriteMargin
			s.require(isFull, fmt.Sprint("outs have stored ", q.bytes, " bytes"), s.openCalls)
		})
		require.NoError(t, err, "seed %d", seed)
	}
}

func TestADrainedSpaceRunsWhileShardsAreDown(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		_, err := perform(seed, nil, func(s *simulation, t *world.Task) {
			o, operator := s.newOutage(t)
			q := &quotaRun{simulation: s, limited: admin.Space{Name: "keyed"}}
			for key := range 60 {
				o.serve(operator, wire.Request{Op: wire.OpOut, Tuples: append(encode("k", key, make([]byte, 20_000)), encode("k", key, "job")...)})
			}
			q.setQuota(t, operator, 900_000)
			o.begin()
			c := s.newClientAt(o.gateway)
			var drains, claims []*call
			for key := range 60 {
				drains = append(drains, c.start(wire.Request{Op: wire.OpInp, Space: s.space, Pattern: encode("k", key, tuple.Bytes)}, time.Second))
			}
			t.Sleep(4*time.Second, 4*time.Second)
			for key := range drains {
				claims = append(claims, c.start(wire.Request{Op: wire.OpClaim, Space: s.space, Pattern: encode("k", key, "job"), Lease: new(wire.Lease)}, time.Second))
			}
			t.Sleep(time.Second, time.Second)
			for _, claim := range claims {
				s.require(claim.open() || !isOverQuota(claim.reply), "a drained space refuses claims", s.openCalls)
			}
		})
		require.NoError(t, err, "seed %d", seed)
	}
}

func TestAnEmptiedSpaceHasItsQuotaAndItsPauseAtOnce(t *testing.T) {
	playQuotaScript(t, 6, func(q *quotaRun, t *world.Task, c *client) {
		q.setQuota(t, c, quotaBytes)
		job := encode("b", 1)
		c.admin(t, admin.Pause, admin.PauseChange{Name: q.limited.Name, Pattern: encode("b", tuple.Int)})
		for range 10 {
			c.admin(t, admin.EmptySpace, q.limited)
			q.limited, _ = c.findSpace(t, q.limited.Name)
			large := c.start(wire.Request{Op: wire.OpOut, Space: q.limited.ID, Tuples: encode("c", make([]byte, 2*quotaBytes))}, forever)
			claim := c.start(wire.Request{Op: wire.OpClaim, Space: q.limited.ID, Pattern: job, Lease: new(wire.Lease)}, 200*time.Millisecond)
			q.succeeded("an out", c.do(t, wire.Request{Op: wire.OpOut, Space: q.limited.ID, Tuples: job}), false)
			q.require(isOverQuota(large.wait(t)), "an emptied space has passed its quota", q.openCalls)
			q.require(len(claim.wait(t).Claims) == 0, "a paused job was claimed", q.openCalls)
		}
	})
}

func TestAQuotaRefusesJustTheUpdatesThatGrow(t *testing.T) {
	playQuotaScript(t, 12, func(q *quotaRun, t *world.Task, c *client) {
		const rows = 30
		bag := encode("b", tuple.Int, tuple.Bytes)
		width, _ := json.Marshal(admin.BagChoice{Width: world.Pick(q.World, admin.Wide, admin.Wide, admin.Ordered)})
		c.mustInsist(t, wire.Request{Op: wire.OpSetBag, Space: q.space, Pattern: bag, Body: width})
		for key := range rows {
			c.mustInsist(t, wire.Request{Op: wire.OpOut, Space: q.space, Tuples: encode("b", key, make([]byte, 20))})
		}
		setAll := func(first, bytes int, mayBeOver bool) {
			var sets []*call
			for key := first; key < first+rows; key++ {
				row := encode("b", key, make([]byte, bytes))
				set := wire.Update{Kind: wire.Set, Pattern: encode("b", key, tuple.Bytes), Operand: row, Initial: row}
				sets = append(sets, c.start(wire.Request{Op: wire.OpUpdate, Space: q.space, Updates: []wire.Update{set}}, forever))
			}
			for _, set := range sets {
				q.succeeded("an update", set.wait(t), mayBeOver)
			}
			size := 0
			for _, row := range c.scan(t, "b", tuple.Int, tuple.Bytes) {
				size += len(encode(row...))
			}
			q.require(size <= quotaBytes+quotaBytes/limits.QuotaWriteMargin && (size > quotaBytes/2 || !mayBeOver), fmt.Sprint("updates have left ", size, " bytes"), q.openCalls)
		}
		for _, first := range []int{0, rows} { // They enlarge rows, and then create some.
			q.setQuota(t, c, quotaBytes)
			setAll(first, 700, true)
			q.setQuota(t, c, 1)
			setAll(0, 20, false)
		}
	})
}

func TestGroupsOnTheirWayKeepTheirRoom(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		_, err := perform(seed, nil, func(s *simulation, t *world.Task) {
			o, operator := s.newOutage(t)
			q := &quotaRun{simulation: s, limited: operator.createSpace(t, admin.Space{Name: "limited", Keys: map[string]int{"k": 1}})}
			s.space = q.limited.ID
			q.setQuota(t, operator, quotaBytes)
			heal := o.begin()
			member := encode("k", o.down[0], make([]byte, 394))
			for range 3 {
				c := s.newClientAt(s.servers[5])
				for range 30 {
					group := wire.Schedule{}.AppendGroup(nil, encode("k", o.up[0]), member)
					c.start(wire.Request{Op: wire.OpOut, Space: s.space, Tuples: group}, forever)
				}
				t.Sleep(3*time.Second, 3*time.Second)
				c.die()
				s.servers[5].Kill() // It would send the groups to the next leader too.
				s.servers[5].start()
				for _, v := range s.servers[:5] { // Each leader loses its place.
					join := s.Net.Isolate(v.Machine)
					t.Sleep(2*time.Second, 2*time.Second)
					join()
				}
			}
			heal()
			t.Sleep(10*time.Second, 10*time.Second)
			stored := int(operator.must(t, wire.Request{Op: wire.OpCount, Pattern: member}).Count) * len(member)
			s.require(stored <= quotaBytes+quotaBytes/limits.QuotaWriteMargin, fmt.Sprint("groups have stored ", stored, " bytes"), s.openCalls)
		})
		require.NoError(t, err, "seed %d", seed)
	}
}

func TestARefusalNamesTheQuotaThatCausedIt(t *testing.T) {
	playQuotaScript(t, 4, func(q *quotaRun, t *world.Task, c *client) {
		for range 8 {
			q.Spawn(func(t *world.Task) {
				for c := q.newClient(); !q.stopped; {
					q.require(!strings.Contains(q.startOut(c).wait(t).Message, "TiB"), "a refusal blames a quota that has room", q.openCalls)
				}
			})
		}
		for range 6 {
			q.setQuota(t, c, 1)
			q.setQuota(t, c, 1<<40)
		}
	})
}

func TestOnlyADrainsOwnTuplesPassAQuota(t *testing.T) {
	playQuotaScript(t, 8, func(q *quotaRun, t *world.Task, c *client) {
		row := encode("b", 1, make([]byte, 100))
		isRefused := func(name string, row []byte) bool {
			out := wire.Request{Op: wire.OpOut, Space: q.space, Tuples: wire.Schedule{Priority: 1}.Before(row), Name: name}
			return !q.succeeded("an out", c.do(t, out), true)
		}
		isRefused("", row)
		c.must(t, wire.Request{Op: wire.OpInp, Pattern: anyRow, Name: wire.DrainName("d", 7)})
		q.setQuota(t, c, 1)
		q.require(isRefused("drain/d/back/6", row) && isRefused("drain/d/back/07", row) && isRefused("drain/d/x", row), "an out without a take has passed", q.openCalls)
		q.require(isRefused("drain/d/back/7", encode("c", 1, make([]byte, 100))), "other tuples have passed", q.openCalls)
		q.require(!isRefused("drain/d/back/7", row), "a drain cannot put its tuples back", q.openCalls)
	})
}

func TestNamedTakesKeepOnlySoMuchUnderAQuota(t *testing.T) {
	t.Parallel()
	_, err := perform(0, nil, func(s *simulation, t *world.Task) {
		s.shape = shape{nodes: 1, replicas: 1, shards: 4, logBytes: 64 << 20, rebuildAfter: time.Hour}
		s.startServers()
		s.mend(t)
		c := s.newClient()
		q := &quotaRun{simulation: s, limited: c.createSpace(t, admin.Space{Name: "limited"})}
		s.space = q.limited.ID
		q.setQuota(t, c, 4<<20)
		const rowBytes = 1_000_000
		takeOf := func(op wire.Op, n int) wire.Request {
			return wire.Request{Op: op, Pattern: encode(n, tuple.Bytes), Name: fmt.Sprint(n)}
		}
		isStored := func(n int) bool {
			return q.succeeded("an out", c.do(t, wire.Request{Op: wire.OpOut, Space: s.space, Tuples: encode(n, make([]byte, rowBytes))}), true)
		}
		for n := range limits.LeastKeptBytes/rowBytes + 1 {
			s.require(isStored(n), "a drained space refuses an out", s.openCalls)
			c.must(t, takeOf(wire.OpInp, n))
		}
		t.Sleep(time.Second, time.Second)
		s.require(!isStored(0), "nothing bounds what named takes keep", s.openCalls)
		c.must(t, takeOf(wire.OpAcknowledge, 0))
		t.Sleep(time.Second, time.Second)
		s.require(isStored(0), "an acknowledgement has freed nothing", s.openCalls)
	})
	require.NoError(t, err)
}

func TestAnEmptiedSpaceLosesItsCapAtOnce(t *testing.T) {
	playQuotaScript(t, 12, func(q *quotaRun, t *world.Task, c *client) {
		for round := range 20 {
			best := newBoard(q.simulation, fmt.Sprint("best", round))
			c.mustSet(t, bagSetting(q.limited.ID, best.pattern(), admin.BagChoice{Keep: 1}))
			pair := q.shuffledServers()
			hasten := q.Net.Slow(pair[0].Machine, pair[len(pair)-1].Machine, 100*time.Millisecond) // One node may hear the catalog late.
			emptied, empty := q.limited, q.newClient()
			q.Spawn(func(t *world.Task) { empty.admin(t, admin.EmptySpace, emptied) })
			for q.limited.ID == emptied.ID {
				q.limited, _ = c.findSpace(t, emptied.Name)
			}
			for score := range 2 {
				c.mustInsist(t, wire.Request{Op: wire.OpOut, Space: q.limited.ID, Tuples: encode(best.name, score)})
			}
			for range 2 {
				claim := c.start(wire.Request{Op: wire.OpClaim, Space: q.limited.ID, Pattern: best.pattern(), Lease: new(wire.Lease)}, progressTime).wait(t)
				q.require(len(claim.Claims) == 1, "a cap has outlasted the emptying of its space", func() string { return claim.Message })
			}
			hasten()
		}
	})
}

func TestAFullSpaceRefusesOnlyAMoveThatHasAMatch(t *testing.T) {
	playQuotaScript(t, 12, func(q *quotaRun, t *world.Task, c *client) {
		source := c.createSpace(t, admin.Space{Name: "source"}).ID
		width, _ := json.Marshal(admin.BagChoice{Width: world.Pick(q.World, admin.Wide, admin.Ordered)})
		c.mustInsist(t, wire.Request{Op: wire.OpSetBag, Space: source, Pattern: encode("b", tuple.Int, tuple.Bytes), Body: width})
		q.setQuota(t, c, quotaBytes)
		out := wire.Request{Op: wire.OpOut, Space: source, Tuples: encode("b", 1, make([]byte, quotaBytes))}
		move := wire.Request{Op: wire.OpMove, Space: source, Pattern: encode("b", tuple.Int, tuple.Bytes), Max: 10, ToSpace: q.space}
		c.mustInsist(t, out)
		q.require(c.do(t, move).Count == 1, "a move that fits has failed", q.openCalls)
		t.Sleep(3*time.Second, 3*time.Second)
		q.require(c.do(t, move).Code == "", "a move with nothing left was refused", q.openCalls)
		c.mustInsist(t, out)
		q.require(isOverQuota(c.do(t, move)), "a move has passed a quota", q.openCalls)
		q.setQuota(t, c, 3*quotaBytes)
		q.require(c.do(t, move).Count == 1, "a refused move has kept its match", q.openCalls)
	})
}

// The space is full only with the shards that are down, so a new write could be neither admitted nor refused.
func TestTheRepeatOfAStoredWriteNeedsNoRoom(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		_, err := perform(seed, nil, func(s *simulation, t *world.Task) {
			o, operator := s.newOutage(t)
			q := &quotaRun{simulation: s, limited: operator.createSpace(t, admin.Space{Name: "limited", Keys: map[string]int{"k": 1}})}
			s.space = q.limited.ID
			outOf := func(key int) wire.Request {
				return wire.Request{Op: wire.OpOut, Space: s.space, Tuples: encode("k", key), Name: fmt.Sprint(key)}
			}
			for key := range 60 {
				o.serve(operator, outOf(key))
			}
			q.setQuota(t, operator, 60*int64(tuple.RowBytes(encode("k", 0))))
			o.begin()
			reply := s.newClientAt(o.gateway).start(outOf(o.up[0]), 3*time.Second).wait(t)
			s.require(reply.Code == "", "a stored out was not confirmed", s.openCalls)
		})
		require.NoError(t, err, "seed %d", seed)
	}
}

// Finishes keep making the tuples small, which clients' updates race to enlarge.
func TestUpdatesBesideFinishesDoNotPassAQuota(t *testing.T) {
	const keys, smallBytes = 30, 8
	playQuotaScript(t, 6, func(q *quotaRun, t *world.Task, operator *client) {
		q.setQuota(t, operator, quotaBytes)
		setting := func(bytes int) []wire.Update {
			key := int(q.Now()/(50*time.Millisecond)) % keys
			return []wire.Update{{Kind: wire.Set, Pattern: encode("a", key, tuple.Bytes), Operand: encode("a", key, make([]byte, bytes)), Initial: encode("a", key, []byte{})}}
		}
		operator.insist(t, wire.Request{Op: wire.OpOut, Space: q.space, Tuples: encode("job")})
		for range 4 {
			q.actor(q.newClient(), func(t *world.Task, c *client) {
				q.succeeded("an update", c.do(t, wire.Request{Op: wire.OpUpdate, Space: q.space, Updates: setting(700)}), true)
			})
		}
		q.actor(q.newClient(), func(t *world.Task, c *client) {
			job := c.insist(t, wire.Request{Op: wire.OpClaim, Space: q.space, Pattern: encode("job"), Lease: &wire.Lease{Millis: uint64(forever.Milliseconds())}})
			finish := wire.Request{Op: wire.OpFinish, Space: q.space, Claim: &job.Claims[0], Tuples: job.Tuples, Updates: setting(0)}
			q.succeeded("a finish", c.insist(t, finish), false)
			c.claims = nil
		})
		q.raceFaults(t, func() {
			q.require(t.Await(progressTime, func() bool { return q.busy == 0 }), "updates are stuck beside a quota", q.openCalls)
			var spaces []admin.Space
			_ = json.Unmarshal(operator.admin(t, admin.ListSpaces, admin.SpaceQuery{Sizes: true}), &spaces) // a bad reply lists none
			bytes := *spaces[len(spaces)-1].Bytes
			q.require(bytes <= quotaBytes+quotaBytes/limits.QuotaWriteMargin+keys*smallBytes, fmt.Sprint("updates have stored ", bytes, " bytes"), q.openCalls)
		})
	})
}
