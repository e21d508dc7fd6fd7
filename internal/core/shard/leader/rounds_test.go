package leader_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAnUpdateFindsItsMatchOnAnyShardOrCreatesItAtTheHome(t *testing.T) {
	w := newWideRig(t, 1, 3)
	for shard := range int64(3) {
		w.put(uint32(shard), item{"a", shard, 10})
	}
	for key, want := range []int64{11, 11, 11, 101} {
		update := w.updating(adding(int64(key), 1, 100))
		for range 2 {
			require.Equal(t, []item{{"a", int64(key), want}}, itemsOf(w.at(0, update)))
		}
	}
	require.Equal(t, []item{{"a", 0, 11}, {"a", 3, 101}}, w.held(0, wire.Waiting))
	require.Equal(t, []item{{"a", 1, 11}}, w.held(1, wire.Waiting))
	require.Equal(t, []item{{"a", 2, 11}}, w.held(2, wire.Waiting))
}

func TestAnUpdateWithAMatchAtTheHomeNeedsNoPart(t *testing.T) {
	w := newWideRig(t, 1, 2)
	w.put(0, item{"a", 1, 10})
	w.shards[1].frozen = true
	stuck := w.at(0, w.updating(adding(2, 1, 0)))
	require.Equal(t, []item{{"a", 1, 11}}, itemsOf(w.at(0, w.updating(adding(1, 1, 0)))))
	require.Equal(t, command.Done, w.at(0, w.finishing(0, adding(1, 1, 0))).Outcome.Status)
	require.Equal(t, command.Undecided, stuck.Outcome.Status)
}

func TestAnUpdateThatCannotCreateIsToldToWaitForAMatch(t *testing.T) {
	r := newRig(t, 1)
	blocked := adding(1, 1, 0)
	blocked.Initial = nil
	parked := r.do(r.request(&command.Update{Update: blocked}))
	require.Equal(t, command.Undecided, parked.Outcome.Status)
	r.do(&command.Widen{Bag: bagA})
	require.Equal(t, command.Wide, parked.Outcome.Status)

	w := newWideRig(t, 1, 2)
	update := w.updating(blocked)
	require.Equal(t, command.Wide, w.at(0, update).Outcome.Status)
	w.put(1, item{"a", 1, 10})
	require.Equal(t, []item{{"a", 1, 11}}, itemsOf(w.at(0, update)))
}

func TestACancelEndsAnUpdateOnlyBeforeItIsSent(t *testing.T) {
	w := newWideRig(t, 1, 2)
	w.put(1, item{"a", 1, 10})

	w.shards[1].frozen = true
	unsent := w.updating(adding(1, 1, 0))
	first := w.at(0, unsent)
	require.Equal(t, command.Cancelled, w.at(0, cancelOf(unsent)).Outcome.Status)
	w.pass(time.Second)
	require.Equal(t, command.Cancelled, first.Outcome.Status)

	w.shards[1].frozen, w.shards[1].slow = false, true
	sent := w.updating(adding(1, 5, 0))
	w.at(0, sent)
	cancel := w.at(0, cancelOf(sent))
	w.pass(time.Second)
	require.Equal(t, command.Undecided, cancel.Outcome.Status)
	w.shards[1].slow = false
	w.settle()
	require.Equal(t, []item{{"a", 1, 15}}, itemsOf(cancel))
	require.Equal(t, []item{{"a", 1, 15}}, w.held(1, wire.Waiting))
}

func TestANameOutlastsTheCancelOfItsPendingCopy(t *testing.T) {
	w := newWideRig(t, 1, 2)
	w.shards[1].frozen = true
	one, other := withName("n", w.updating(adding(1, 1, 0))), withName("n", w.updating(adding(1, 1, 0)))
	w.at(0, one)
	joined := w.at(0, other)
	require.Equal(t, command.Cancelled, w.at(0, cancelOf(one)).Outcome.Status)
	w.shards[1].frozen = false
	w.pass(time.Second)
	require.Equal(t, []item{{"a", 1, 1}}, itemsOf(joined))
	require.Equal(t, []item{{"a", 1, 1}}, w.held(0, wire.Waiting))
}

func TestAnAbandonedUpdateRunsOnlyIfItWasSentAndLeavesItsSlotAlone(t *testing.T) {
	for _, isSent := range []bool{false, true} {
		w := newWideRig(t, 1, 2)
		w.put(1, item{"a", 1, 10})
		w.shards[1].slow, w.shards[1].frozen = true, !isSent
		abandoned, next := w.updating(adding(1, 1, 0)), outOf(item{"b", 1, 1})
		w.at(0, abandoned)
		*command.RequestOf(next) = *command.RequestOf(abandoned)
		command.RequestOf(next).Seq++
		w.at(0, next)
		w.shards[1].slow, w.shards[1].frozen = false, false
		w.settle()
		require.Equal(t, isSent, w.held(1, wire.Waiting)[0].serial == 11)
		require.Equal(t, command.Done, w.at(0, next).Outcome.Status)
		require.EqualValues(t, 1, w.at(0, &command.Count{Query: queryOf(encode("b", 1, 1))}).Outcome.Count)
	}
}

func TestAPartRunsASentUpdateOnce(t *testing.T) {
	w := newWideRig(t, 1, 2)
	w.put(1, item{"a", 1, 10})
	w.shards[1].slow = true
	update := w.updating(adding(1, 1, 0))
	w.at(0, update)
	w.shards[0].slow, w.shards[1].slow = true, false
	w.settle()
	w.elect(0, false)
	w.restart()
	w.shards[0].slow = false
	w.pass(time.Second)
	require.Equal(t, []item{{"a", 1, 11}}, itemsOf(w.at(0, update)))

	late := &command.Try{Bag: bagA, Number: 1, Trials: []command.Trial{{Update: adding(1, 1, 0)}}}
	require.Equal(t, command.Missed, w.at(1, late).Outcome.Status)
	require.Equal(t, []item{{"a", 1, 11}}, w.held(1, wire.Waiting))
}

func TestAHomeThatHasLostWritesGivesUpWhatItHadSent(t *testing.T) {
	w := newWideRig(t, 1, 2)
	w.put(1, item{"a", 1, 10})
	w.at(1, &command.Try{Bag: bagA, Number: 1000})
	require.EqualValues(t, errcode.OutcomeUnknown, w.at(0, w.updating(adding(1, 1, 0))).Outcome.Code)
}

func TestAFinishCountsAsWorkUntilItsUpdatesHaveRun(t *testing.T) {
	for _, shard := range []uint32{0, 1, 2} {
		w := newWideRig(t, 1, 4)
		w.put(3, item{"a", 1, 10})
		w.put(0, item{"a", 2, 10})
		finish := w.finishing(shard, adding(1, 1, 0), adding(2, 1, 0), adding(3, 1, 0))
		isAtWork := func() bool {
			return w.at(shard, &command.Watch{Query: queryOf(anyJobTuple), InProgress: true}).Outcome.Status == command.Done
		}
		w.shards[3].slow = true
		w.at(shard, finish)
		w.pass(100 * time.Millisecond)
		w.restart()
		answer := w.at(shard, finish)
		w.pass(100 * time.Millisecond)
		require.Equal(t, command.Undecided, answer.Outcome.Status)
		require.True(t, isAtWork())

		w.shards[3].slow = false
		w.pass(100 * time.Millisecond)
		require.Equal(t, command.Done, answer.Outcome.Status)
		require.False(t, isAtWork())
		require.ElementsMatch(t, []item{{"a", 2, 11}, {"a", 3, 1}}, w.held(0, wire.Waiting))
		require.Equal(t, []item{{"a", 1, 11}}, w.held(3, wire.Waiting))
	}
}

func TestTheUpdatesOfAFinishKeepTheirOrder(t *testing.T) {
	w := newWideRig(t, 1, 2)
	w.put(1, item{"a", 1, 10})
	w.put(0, item{"a", 3, 10})
	rename := func(from, to, value int64) wire.Update {
		return wire.Update{Kind: wire.Swap, Pattern: counter(from), Expected: encode("a", from, value), Operand: encode("a", to, value)}
	}
	doubling := wire.Update{Kind: wire.Set, Pattern: counter(3), Operand: encode("a", 3, 20)}
	w.at(1, w.finishing(1, rename(1, 2, 10), adding(2, 1, 500), adding(1, 1, 700), adding(3, 1, 0), doubling, adding(3, 1, 0)))
	w.replay()
	require.Equal(t, []item{{"a", 2, 11}}, w.held(1, wire.Waiting))
	require.ElementsMatch(t, []item{{"a", 1, 701}, {"a", 3, 21}}, w.held(0, wire.Waiting))
}

func TestAnUpdateWithAMatchAtTheHomeWaitsForTheEarlierOnesOfItsFinish(t *testing.T) {
	w := newWideRig(t, 1, 2)
	w.put(0, item{"a", 1, 10})
	twenty := encode("a", 1, 20)
	w.at(1, w.finishing(1, wire.Update{Kind: wire.Set, Pattern: twenty, Operand: twenty, Initial: twenty}, adding(1, 10, 0)))
	require.Equal(t, []item{{"a", 1, 20}, {"a", 1, 20}}, w.held(0, wire.Waiting))
}

func TestNoProbeSaysNoneBetweenACreationsInstantAndItsEntry(t *testing.T) {
	w := newWideRig(t, 1, 2)
	tokens := map[string]uint64{}
	for name, pattern := range map[string][]byte{"created": counter(1), "other value": encode("a", 1, 7), "other key": counter(2), "other bag": anyJobTuple} {
		tokens[name] = w.at(0, &command.Watch{Query: queryOf(pattern)}).Token
	}
	w.shards[1].frozen = true
	w.at(0, w.updating(adding(1, 1, 0)))
	w.shards[0].slow, w.shards[1].frozen = true, false
	w.settle()
	recheck := func(name string) *command.Outcome {
		return &w.at(0, &command.Recheck{Space: space, Token: tokens[name]}).Outcome
	}
	created, otherValue := recheck("created"), recheck("other value")
	require.Equal(t, command.None, recheck("other key").Status)
	require.Equal(t, command.None, recheck("other bag").Status)
	require.Equal(t, command.Undecided, created.Status)
	w.shards[0].slow = false
	w.settle()
	require.Equal(t, command.Missed, created.Status)
	require.Equal(t, command.None, otherValue.Status)
}

// In each case some shard has a match at every instant, but none has one when it is asked.
func TestNothingIsCreatedWhileAMatchMovesAbout(t *testing.T) {
	match := item{"a", 1, 10}
	for name, move := range map[string]func(w *wideRig){
		"to a part that was asked": func(w *wideRig) { w.put(1, match) },
		"through the home":         func(w *wideRig) { w.put(0, match) },
		"to a part whose watch is lost": func(w *wideRig) {
			w.shards[1].unsure = true
			w.elect(1, true)
			w.pass(100 * time.Millisecond)
			w.put(1, match)
		},
		"to a new part": func(w *wideRig) { w.order(3, command.Open); w.put(3, match) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWideRig(t, 1, 4)
			w.order(3, command.Drain)
			w.pass(100 * time.Millisecond)
			w.put(2, match)
			w.shards[2].frozen = true
			w.start(2, w.takeOnce(counter(1)))
			update := w.at(0, w.updating(adding(1, 1, 500)))
			move(w)
			w.shards[2].frozen = false
			w.settle()
			w.shards[1].unsure = false
			w.settle()
			require.Equal(t, []item{{"a", 1, 11}}, itemsOf(update))
		})
	}
}

func TestAPartThatLeavesCostsACreationNoFurtherRound(t *testing.T) {
	w := newWideRig(t, 1, 3)
	w.shards[2].frozen = true
	update := w.at(0, w.updating(adding(1, 1, 0)))
	w.order(1, command.Drain)
	w.pass(100 * time.Millisecond)
	require.Len(t, w.at(0, &command.Spans{Space: space}).Wide.Bags[0].Parts, 1)
	w.shards[0].slow, w.shards[2].frozen = true, false
	w.settle()
	w.shards[0].slow, w.shards[2].frozen = false, true
	w.settle()
	require.Equal(t, []item{{"a", 1, 1}}, itemsOf(update))
}

func TestASumThatOverflowsOnAPartIsParkedAtTheHome(t *testing.T) {
	w := newWideRig(t, 1, 2)
	w.put(1, item{"a", 1, math.MaxInt64})
	require.EqualValues(t, errcode.Overflow, w.at(0, w.updating(adding(1, 1, 0))).Outcome.Code)
	w.at(1, w.finishing(1, adding(1, 2, 0), adding(1, 3, 0)))
	require.EqualValues(t, errcode.Overflow, w.at(0, w.updating(adding(1, 1, 0))).Outcome.Code)
	require.Empty(t, slices.Concat(w.held(0, wire.Waiting), w.held(1, wire.Waiting)))
	require.Equal(t, []item{{"a", 1, math.MaxInt64}, {"a", 1, 2}, {"a", 1, 3}}, w.held(0, wire.Parked))
}

func TestAPartWithAFullDiskRunsOnlyUpdatesThatDoNotGrow(t *testing.T) {
	w := newWideRig(t, 1, 2)
	texts := command.Bag{Space: space, Signature: tuple.AppendSignature(nil, tuple.Fields(encode("t", ""), nil))}
	w.at(0, &command.Widen{Bag: texts})
	w.at(0, &command.Enlist{Bag: texts, Shards: []uint32{1}, Order: command.Open})
	w.at(1, attempt(1, w.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: encode("t", "one")}}}})))
	set := func(text string) wire.Update {
		return wire.Update{Kind: wire.Set, Pattern: encode("t", tuple.String), Operand: encode("t", text)}
	}
	finish := w.finishing(0, set("a text that is much longer"))
	w.shards[1].diskFull = true
	require.Equal(t, command.Done, w.at(0, w.updating(set("two"))).Outcome.Status)
	require.EqualValues(t, errcode.DiskFull, w.at(0, w.updating(set("a text that is longer"))).Outcome.Code)
	answer := w.at(0, finish)
	w.pass(100 * time.Millisecond)
	require.Equal(t, command.Undecided, answer.Outcome.Status)
	w.shards[1].diskFull = false
	w.pass(100 * time.Millisecond)
	require.Equal(t, command.Done, answer.Outcome.Status)
}

func TestADropEndsPendingUpdates(t *testing.T) {
	w := newWideRig(t, 1, 3)
	w.put(1, item{"a", 1, 10})
	finish, update := w.finishing(2, adding(1, 1, 0)), w.updating(adding(1, 1, 0))
	w.shards[1].slow = true
	updated, finished := w.at(0, update), w.at(2, finish)
	w.at(0, &command.Drop{Space: space})
	require.EqualValues(t, errcode.OutcomeUnknown, updated.Outcome.Code)
	require.Equal(t, command.Done, finished.Outcome.Status)
	require.NotEqual(t, command.None, w.at(0, &command.Inquire{Request: *command.RequestOf(update)}).Outcome.Status)
}

func TestAMoveKeepsItsBatchWhereTheTargetHasAnOpenPart(t *testing.T) {
	w := newWideRig(t, 1, 3)
	const source = 2
	placement := tuple.Placement{Space: space, Shards: 1}
	move := func(shard uint32) {
		out := w.request(outOf(item{"a", int64(shard), 0}))
		ship := w.request(&command.Ship{Take: command.Take{Pattern: anyA, IfNone: command.Probe, Move: command.NewMove(placement, nil)}})
		for _, c := range []command.Command{out, ship} {
			command.RequestOf(c).Space = source
			w.links.Call(shard, c, func(a *command.Answer) { require.Equal(t, command.Done, a.Outcome.Status) })
			w.pass(100 * time.Millisecond)
		}
	}
	w.put(2, item{"a", 9, 9})
	w.order(2, command.Drain)
	move(1)
	move(2)
	require.Equal(t, []item{{"a", 1, 0}}, w.held(1, wire.Waiting))
	require.Equal(t, []item{{"a", 2, 0}}, w.held(0, wire.Waiting))
}

// Counters are added to by clients and finishes while shards stall, leaders change and the span does. The tuple of
// a counter that hops is written to its next shard before it leaves the last, so that counter must never be created.
func TestAddsCountOnceInAWideBag(t *testing.T) {
	const shards, keys, hopping, created = 4, 6, 0, 1 << 40
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWideRig(t, seed, shards)
			anyShard := func() uint32 { return w.random.Uint32N(shards) }
			type sent struct {
				shard   uint32
				command command.Command
				updates []wire.Update
			}
			var calls, finishes []sent
			someAdds := func(count int) (updates []wire.Update) {
				for range count {
					updates = append(updates, adding(w.random.Int64N(keys), 1, created))
				}
				return updates
			}
			for range 30 {
				shard, updates := anyShard(), someAdds(3)
				finishes = append(finishes, sent{shard, w.finishing(shard, updates...), updates})
			}
			for key := range int64(keys - 2) {
				w.put(uint32(key)%shards, item{"a", key, 0})
			}
			var hopAt, hopTo uint32
			var hopOut, hopTake command.Command
			var hopped *command.Answer
			var sums [keys]int64
			hop := func() {
				switch status := hopped.Outcome.Status; {
				case hopOut == nil:
					hopTo = (hopAt + 1 + w.random.Uint32N(shards-1)) % shards
					hopOut = w.outTo(hopTo, item{"a", hopping, 0})
					hopped = w.start(hopTo, hopOut)
				case status == command.Undecided:
				case hopTake == nil && status == command.Missed:
					hopOut = nil
				case hopTake == nil || status == command.Missed:
					hopTake = w.takeOnce(counter(hopping))
					hopped = w.start(hopAt, hopTake)
				default:
					sums[hopping] += itemsOf(hopped)[0].serial
					hopAt, hopOut, hopTake = hopTo, nil, nil
				}
			}
			hopped = new(command.Answer)

			for range 1500 {
				switch choice := w.random.IntN(100); {
				case choice < 8:
					updates := someAdds(1)
					calls = append(calls, sent{0, w.updating(updates[0]), updates})
					w.start(0, calls[len(calls)-1].command)
				case choice < 10 && len(finishes) > 0:
					calls, finishes = append(calls, finishes[0]), finishes[1:]
					w.start(calls[len(calls)-1].shard, calls[len(calls)-1].command)
				case choice < 14 && len(calls) > 0:
					again := calls[len(calls)-1-w.random.IntN(min(len(calls), 5))]
					if again.command.Kind() == command.KindUpdate && choice < 12 {
						again.command = cancelOf(again.command)
					}
					w.start(again.shard, again.command)
				case choice < 20:
					s := w.shards[anyShard()]
					s.frozen, s.slow = choice == 14, choice == 15
				case choice < 22:
					w.elect(anyShard(), choice == 20)
				case choice < 24:
					w.start(0, &command.Enlist{Bag: bagA, Shards: []uint32{anyShard()}, Order: command.Order(1 + choice%2)})
				case choice < 45:
					hop()
				case choice < 55:
					w.tick()
				default:
					w.turn()
				}
			}
			for _, s := range w.shards {
				s.frozen, s.slow = false, false
			}
			for hopOut != nil {
				w.pass(100 * time.Millisecond)
				hop()
			}
			w.replay()
			w.restart()
			w.pass(time.Second)

			var want [keys]int64
			for _, c := range calls {
				status := w.at(c.shard, c.command).Outcome.Status
				require.Contains(t, []command.Status{command.Done, command.Cancelled}, status)
				for _, u := range c.updates {
					if status == command.Done {
						want[itemsIn(u.Initial)[0].key]++
					}
				}
			}
			want[keys-1], want[keys-2] = want[keys-1]+created, want[keys-2]+created
			for shard := range uint32(shards) {
				for _, it := range w.held(shard, wire.Waiting) {
					sums[it.key] += it.serial
				}
			}
			require.Equal(t, want, sums)
		})
	}
}

func TestAnUpdateThatCameDuringARoundRunsOnWhatThatRoundCreates(t *testing.T) {
	w := newWideRig(t, 1, 2)
	w.shards[1].frozen = true
	first := w.at(0, w.updating(adding(1, 1, 0)))
	later := w.at(0, w.updating(adding(1, 5, 100)))
	w.shards[1].frozen = false
	for turns := 0; first.Outcome.Status == command.Undecided; turns++ {
		require.Less(t, turns, 100)
		w.turn()
	}
	require.Equal(t, []item{{"a", 1, 6}}, itemsOf(later))
}

func TestAnUpdateDoesNotWaitForTheRoundOfAnotherPattern(t *testing.T) {
	w := newWideRig(t, 1, 3)
	w.put(1, item{"a", 1, 10})
	w.put(2, item{"a", 2, 20})
	w.put(2, item{"a", 3, 30})
	w.shards[2].slow = true
	sent, behind := w.at(0, w.updating(adding(2, 1, 0))), w.at(0, w.updating(adding(3, 1, 0)))
	require.Equal(t, []item{{"a", 1, 11}}, itemsOf(w.at(0, w.updating(adding(1, 1, 0)))))
	require.Equal(t, []item{{"a", 4, 1}}, itemsOf(w.at(0, w.updating(adding(4, 1, 0)))))
	w.shards[2].slow = false
	w.settle()
	require.Equal(t, []item{{"a", 2, 21}, {"a", 3, 31}}, slices.Concat(itemsOf(sent), itemsOf(behind)))
}

func TestAProbeWaitsForEachCreationWhoseInstantHasCome(t *testing.T) {
	w := newWideRig(t, 1, 2)
	token := w.at(0, &command.Watch{Query: queryOf(encode("a", tuple.Int, 7))}).Token
	w.shards[1].frozen = true
	first := w.updating(adding(1, 1, 0))
	w.at(0, first)
	w.at(0, w.updating(adding(2, 7, 0)))
	w.shards[1].frozen = false
	w.turn()
	w.shards[1].frozen = true
	w.settle()
	recheck := w.at(0, &command.Recheck{Space: space, Token: token})
	w.at(0, cancelOf(first))
	w.pass(100 * time.Millisecond)
	require.Equal(t, command.Undecided, recheck.Outcome.Status)
	w.shards[1].frozen = false
	w.settle()
	require.Equal(t, command.Missed, recheck.Outcome.Status)
}
