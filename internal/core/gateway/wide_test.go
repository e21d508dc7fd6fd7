package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const jobsToken = 77

// spanRig plays the shards of the bag of jobs.
type spanRig struct {
	*rig
	home      uint32
	signature tuple.Signature
	epoch     uint64
	grewAt    uint64
	parts     []uint32
}

func newSpanRig(t *testing.T) *spanRig {
	r := &spanRig{rig: newRig(t, wire.LatestVersion)}
	r.home = r.shardOf(anyJob)
	r.signature, _ = tuple.MustParsePattern(anyJob).Signature()
	r.show(nil)
	return r
}

func (r *spanRig) show(bags []catalog.Bag) {
	r.view = topology.NewView(&catalog.State{
		Shards: 64, Spaces: []catalog.Space{{ID: 1, Name: "default"}, {ID: 2, Name: "new"}}, Bags: bags, ClusterVersion: wire.LatestVersion,
	})
}

func (r *spanRig) list() *spanRig {
	r.show([]catalog.Bag{{Space: 1, Signature: r.signature, Token: jobsToken}})
	return r
}

// part returns a shard that is not the home. They rise with n.
func (r *spanRig) part(n uint32) uint32 {
	if n >= r.home {
		n++
	}
	return n
}

// respan changes the span, which the gateway is not told.
func (r *spanRig) respan(parts ...uint32) {
	if r.epoch++; slices.ContainsFunc(parts, func(shard uint32) bool { return !slices.Contains(r.parts, shard) }) {
		r.grewAt = r.epoch
	}
	r.parts = parts
}

func (r *spanRig) answerSpans(call *leaderCall) {
	bag := command.WideBag{Signature: r.signature, GrewAt: r.grewAt}
	for _, shard := range r.parts {
		bag.Parts = append(bag.Parts, command.Listed{Shard: shard, Order: command.Open})
	}
	call.answer(command.Answer{Outcome: doneOutcome, Epoch: r.epoch, Wide: &command.WideAnswer{Bags: []command.WideBag{bag}}})
}

// wake answers the call that waits at the home.
func (r *spanRig) wake() {
	r.endTurn()
	at := slices.IndexFunc(r.spanWatches, func(call *leaderCall) bool { return call.shard == r.home && !call.withdrawn })
	require.GreaterOrEqual(r.t, at, 0, "no call waits for the span")
	r.answerSpans(r.spanWatches[at])
	r.spanWatches = slices.Delete(r.spanWatches, at, at+1)
}

// play answers calls until there are no more, as shards without a match do unless script says otherwise.
// It returns the shards that were sent each kind of call.
func (r *spanRig) play(script func(*leaderCall, *command.Answer)) map[command.Kind][]uint32 {
	asked := map[command.Kind][]uint32{}
	for calls := r.takeCalls(); len(calls) > 0; calls = r.takeCalls() {
		for _, call := range calls {
			kind, a := call.command.Kind(), status(command.Done)
			asked[kind] = append(asked[kind], call.shard)
			switch kind {
			case command.KindSpans:
				r.answerSpans(call)
				continue
			case command.KindWatch, command.KindReserve:
				a = command.Answer{Outcome: command.Outcome{Status: command.Dry}, Token: 1}
			case command.KindRecheck:
				a = status(command.None)
			case command.KindTake, command.KindShip, command.KindRead, command.KindQueue:
				a = status(command.Wide)
			default:
			}
			if script != nil {
				script(call, &a)
			}
			if call.shard == r.home {
				a.Epoch = r.epoch
			}
			call.answer(a)
		}
	}
	return asked
}

// matchOn is a script in which one shard has a job.
func matchOn(shard uint32) func(*leaderCall, *command.Answer) {
	return func(call *leaderCall, a *command.Answer) {
		if kind := call.command.Kind(); call.shard == shard && kind != command.KindRecheck {
			a.Outcome, a.Token = command.Outcome{Status: command.Done, Count: 1, Tuples: encode("job", 1)}, 9
		}
	}
}

func TestOnlyATakeThatCannotHaveRunOnTheNarrowBagPassesOverItsHome(t *testing.T) {
	for name, c := range map[string]struct {
		request  wire.Request
		asksHome bool
	}{
		"a later copy":         {wire.Request{}, true},
		"a token of elsewhere": {wire.Request{Token: jobsToken + 1}, true},
		"the listing's token":  {wire.Request{Token: jobsToken}, false},
		"a first copy":         {wire.Request{Fresh: true}, false},
		"a take by offers":     {wire.Request{Offers: true}, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSpanRig(t).list()
			c.request.Op, c.request.Pattern = wire.OpIn, anyJob
			r.connect(1).send(c.request)
			asked := r.play(nil)
			require.Equal(t, c.asksHome, len(asked[command.KindTake]) > 0, "attempt 0")
			require.Equal(t, []uint32{r.home}, asked[command.KindReserve])
		})
	}
}

func TestAGatewayThatTakesABagForNarrowStillMakesARequestsAttempt(t *testing.T) {
	r := newSpanRig(t)
	r.connect(1).send(wire.Request{Op: wire.OpInp, Pattern: anyJob, Attempt: &wire.Attempt{Number: 2, Shard: r.part(3)}})
	take, call := expectCall[*command.Take](r.rig)
	require.Equal(t, []uint32{2, r.part(3)}, []uint32{take.Attempt, call.shard}, "the attempt was ignored")
}

func TestAClientIsToldTheTokenOnce(t *testing.T) {
	r := newSpanRig(t).list()
	w := r.connect(1)
	for _, want := range []uint64{jobsToken, 0} {
		w.send(wire.Request{Op: wire.OpCount, Pattern: anyJob})
		r.play(nil)
		require.Equal(t, want, w.expectReply().Token)
	}
}

func TestThoseWhoWaitFollowTheSpan(t *testing.T) {
	for _, request := range []wire.Request{
		{Op: wire.OpIn, Pattern: anyJob}, {Op: wire.OpIn, Pattern: anyJob, Offers: true}, {Op: wire.OpClaim, Pattern: anyJob},
		{Op: wire.OpRd, Pattern: anyJob}, {Op: wire.OpIn, Pattern: encode("job", tuple.Any)}, {Op: wire.OpRd, Pattern: encode("job", tuple.Any)},
	} {
		r := newSpanRig(t)
		w := r.connect(1)
		w.send(request)
		r.play(nil)
		r.respan(r.part(1))
		r.wake()
		var first *leaderCall
		r.play(func(call *leaderCall, _ *command.Answer) {
			if call.shard == r.part(1) {
				first = call
			}
		})
		require.NotNil(t, first, "the new part was not asked")
		w.expectNoReply()

		r.respan(r.part(2))
		r.wake()
		r.play(matchOn(r.part(2)))
		require.True(t, first.withdrawn)
		reply := w.expectReply()
		require.True(t, reply.Count == 1 || reply.Offer.Shard == r.part(2), "%+v", request)
	}
}

func TestATakerAsksEveryShardWhileTheHomeIsSilent(t *testing.T) {
	r := newSpanRig(t).list()
	r.servers[r.home].Close()
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpIn, Pattern: anyJob, Token: jobsToken})
	for range 2 * time.Second / env.TickInterval {
		r.pass(env.TickInterval)
		r.links.Tick()
	}
	w.replies = nil
	r.play(matchOn(r.part(40)))
	require.Len(t, w.replies, 1, "the match was not found")
	require.Equal(t, r.part(40), w.replies[0].Offer.Shard)
}

func TestAProbeStartsAgainIfTheSpanChangesInEitherRound(t *testing.T) {
	for _, round := range []command.Kind{command.KindWatch, command.KindRecheck} {
		for _, request := range []wire.Request{
			{Op: wire.OpRdp, Pattern: anyJob},
			{Op: wire.OpWait, Pattern: encode("other", tuple.Int), After: wire.Templates{anyJob}},
		} {
			r := newSpanRig(t).list()
			r.respan(r.part(1))
			w := r.connect(1)
			w.send(request)
			r.play(nil)
			require.Zero(t, w.expectReply().Count)

			w.send(request)
			isWorkRound := false
			r.play(func(call *leaderCall, a *command.Answer) {
				if watch, ok := call.command.(*command.Watch); ok {
					isWorkRound = watch.Area == wire.Waiting
				}
				if isWorkRound && call.command.Kind() == round && call.shard == r.home && r.epoch == 1 {
					r.respan(r.part(1), r.part(2))
				}
				if isWorkRound {
					matchOn(r.part(2))(call, a)
				}
			})
			if request.Op == wire.OpWait {
				w.expectNoReply()
			} else {
				require.EqualValues(t, 1, w.expectReply().Count, "a false none")
			}
		}
	}
}

func TestCountAndTopAskTheSpanAndNoMore(t *testing.T) {
	for op, kind := range map[wire.Op]command.Kind{wire.OpCount: command.KindCount, wire.OpTop: command.KindTop} {
		r := newSpanRig(t)
		w := r.connect(1)
		for _, parts := range [][]uint32{{r.part(1)}, {r.part(1), r.part(2)}} {
			r.respan(parts...)
			w.send(wire.Request{Op: op, Pattern: anyJob, Field: 1})
			require.ElementsMatch(t, append(parts, r.home), r.play(matchOn(parts[len(parts)-1]))[kind])
			require.EqualValues(t, 1, w.expectReply().Count)
		}
	}
}

func TestAWalkVisitsEachPartOnceWhileTheSpanChanges(t *testing.T) {
	for op, kind := range map[wire.Op]command.Kind{wire.OpScan: command.KindScan, wire.OpRequeue: command.KindRequeue} {
		r := newSpanRig(t)
		r.view = topology.NewView(&catalog.State{Shards: 64, Spaces: []catalog.Space{{ID: 1}}, ClusterVersion: wire.Version5}) // A later requeue goes in steps.
		r.respan(r.part(1), r.part(2), r.part(3))
		var visited []uint32
		for cursor, more := []byte(nil), true; more; more = len(cursor) > 0 {
			w := r.connect(1)
			w.send(wire.Request{Op: op, Pattern: anyJob, Cursor: cursor, Walk: true})
			visited = append(visited, r.play(func(call *leaderCall, a *command.Answer) {
				if call.command.Kind() == kind {
					matchOn(call.shard)(call, a)
				}
				if call.shard == r.part(1) {
					r.respan(r.part(3), r.part(4))
				}
			})[kind]...)
			cursor = w.expectReply().Cursor
		}
		require.Equal(t, []uint32{r.home, r.part(1), r.part(3), r.part(4)}, visited)
	}
}

func TestTheCursorOfAnotherShardIsRefusedForANarrowBag(t *testing.T) {
	r := newSpanRig(t)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpScan, Pattern: anyJob, Cursor: kernel.ClientCursor(r.part(1), nil)})
	require.Empty(t, r.play(nil)[command.KindScan])
	require.Equal(t, string(command.ErrCursor.Code), w.expectReply().Code)
}

func TestANamedTakeEntersItsAttemptsOnItsBagsHome(t *testing.T) {
	r := newSpanRig(t)
	r.respan(r.part(1))
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpIn, Pattern: anyJob, Name: "a"})
	script := func(call *leaderCall, a *command.Answer) {
		if advance, ok := call.command.(*command.Advance); ok {
			a.Outcome.Attempt, a.Outcome.Shard = 1, advance.Shard
		}
		matchOn(r.part(1))(call, a)
	}
	require.Equal(t, []uint32{r.home}, r.play(script)[command.KindHome], "the record is elsewhere")
	r.wake()
	require.Equal(t, []uint32{r.home}, r.play(script)[command.KindAdvance])
	require.EqualValues(t, 1, w.expectReply().Count)

	r = newSpanRig(t) // This gateway takes the bag for narrow.
	w = r.connect(1)
	w.send(wire.Request{Op: wire.OpAcknowledge, Pattern: anyJob, Name: "a"})
	asked := r.play(func(call *leaderCall, a *command.Answer) {
		if call.command.Kind() == command.KindHome {
			a.Outcome.Attempt, a.Outcome.Shard = 1, r.part(1)
		} else if call.shard == r.home {
			a.Outcome.Status = command.Wide
		}
	})
	require.Equal(t, []uint32{r.home, r.part(1)}, asked[command.KindAcknowledge])
	require.Empty(t, w.expectReply().Code)
}

func TestANamedTakeThatWonOnTheNarrowBagKeepsItsAnswer(t *testing.T) {
	r := newSpanRig(t).list()
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpIn, Pattern: anyJob, Name: "a"})
	answerNext[*command.Home](r.rig, command.Outcome{Status: command.Done, Directed: true})
	require.Equal(t, map[command.Kind][]uint32{command.KindTake: {r.home}}, r.play(matchOn(r.home)))
	require.EqualValues(t, 1, w.expectReply().Count)
}

func TestAnOpenTakeMakesNoAttemptZeroWhenItsNameHasAnotherRecord(t *testing.T) {
	r := newSpanRig(t)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpInp, Pattern: encode("job", tuple.Any), Name: "a"})
	asked := r.play(func(call *leaderCall, a *command.Answer) {
		if a.Outcome.Status = command.Dry; call.command.Kind() == command.KindHome {
			a.Outcome = command.Outcome{Status: command.Refused, Code: string(errcode.IDMismatch), Directed: true}
		}
	})
	require.NotContains(t, asked, command.KindTake)
	require.NotContains(t, asked, command.KindAdvance)
	require.Equal(t, string(errcode.IDMismatch), w.expectReply().Code)
}

func TestATakeWithLittlePatienceStillGetsAMatchThatIsOnAPart(t *testing.T) {
	for _, hasMatch := range []bool{true, false} {
		r := newSpanRig(t).list()
		r.respan(r.part(1))
		w := r.connect(1)
		w.send(wire.Request{Op: wire.OpIn, Pattern: anyJob, Offers: true, PatienceMillis: 1})
		r.pass(5 * env.TickInterval)
		w.expectNoReply()
		if hasMatch {
			r.play(matchOn(r.part(1)))
			require.NotNil(t, w.expectReply().Offer)
		} else {
			r.play(nil)
			require.Equal(t, kernel.TimedOut, w.expectReply().Message)
		}
	}
}

func TestAMoveAwaitsArrivalsFromTheWholeSpan(t *testing.T) {
	r := newSpanRig(t).list()
	r.respan(r.part(1))
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpMove, Pattern: anyJob, ToSpace: 2, Name: "a"})
	asked := r.play(func(call *leaderCall, a *command.Answer) {
		if call.command.Kind() == command.KindHome {
			a.Outcome.Status = command.None // An earlier copy found none, so this one makes no probe.
		}
	})
	require.ElementsMatch(t, []uint32{r.home, r.part(1)}, asked[command.KindArrivals])
	require.Empty(t, w.expectReply().Code)
}

func TestAProbeStartsAgainOnlyIfAShardHasJoined(t *testing.T) {
	for hasJoined, watches := range map[bool]int{false: 3, true: 5} {
		r := newSpanRig(t).list()
		r.respan(r.part(1), r.part(2))
		w := r.connect(1)
		w.send(wire.Request{Op: wire.OpRdp, Pattern: anyJob})
		r.play(nil)
		w.expectReply()

		w.send(wire.Request{Op: wire.OpRdp, Pattern: anyJob})
		asked := r.play(func(call *leaderCall, _ *command.Answer) {
			if call.command.Kind() == command.KindRecheck && len(r.parts) == 2 {
				if hasJoined {
					r.respan(r.part(1), r.part(3))
				}
				r.respan(r.part(1))
			}
		})
		require.Len(t, asked[command.KindWatch], watches)
		require.Empty(t, w.expectReply().Code)
	}
}
