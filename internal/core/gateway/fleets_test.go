package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// oldLoop has had four slots for 1,000 s, so its next report is due in 10 s.
func oldLoop(serial uint64) wire.SlotReport {
	times := bill.Times{bill.Finished: 3_000_000, bill.Open: 1_000_000}
	return wire.SlotReport{Slots: 4, Busy: 4, AgeMillis: 1_000_000, Account: &bill.Account{ID: 7, Serial: serial, Times: times}}
}

func (w *worker) reportSlots(report wire.SlotReport) {
	w.send(wire.Request{Op: wire.OpPing, Pattern: encode(tuple.Int), Body: wire.Append(nil, &report)})
}

// lastPosted answers all posts, and returns the last account in them.
func (r *rig) lastPosted() (last command.PostedAccount) {
	for r.endTurn(); len(r.calls) > 0; r.endTurn() {
		post, call := expectCall[*command.PostAccounts](r)
		last = post.Accounts[len(post.Accounts)-1]
		call.answer(status(command.Done))
	}
	return last
}

func TestALoopThatIsGoneLosesItsOpenTime(t *testing.T) {
	for name, c := range map[string]struct {
		after time.Duration
		end   func(*worker)
		want  bill.Times
	}{
		"it is killed": {5 * time.Second, func(w *worker) { w.client.Close() }, bill.Times{bill.Finished: 3_015_000, bill.Machines: 1_005_000}},
		"it vanishes":  {15 * time.Second, func(w *worker) { w.client.Lose() }, bill.Times{bill.Finished: 3_015_000, bill.Machines: 1_005_000}},
		"it was idle": {0, func(w *worker) {
			idle := oldLoop(2)
			idle.Busy = 0
			w.reportSlots(idle)
			w.rig.pass(5 * time.Second)
			w.client.Close()
		}, bill.Times{bill.Finished: 3_000_000, bill.Machines: 1_000_000, bill.Idle: 20_000}},
		"it is frozen": {45 * time.Second, func(*worker) {}, bill.Times{bill.Finished: 3_030_000, bill.Machines: 1_130_000}},
		"it moves":     {5 * time.Second, func(w *worker) { w.client.ExpectMove(); w.client.Close() }, oldLoop(1).Account.Times},
	} {
		r := newRig(t, wire.LatestVersion)
		w := r.connect(1)
		w.reportSlots(oldLoop(1))
		r.pass(c.after)
		c.end(w)
		got := r.lastPosted().Times
		require.InDeltaSlice(t, c.want[:], got[:], 500, name)
		require.Zero(t, r.gateway.Fleets()[0].BusySlots, name)
	}
}

func TestALoopsLastReportIsAnsweredOnceTheBillHasIt(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w, last := r.connect(1), oldLoop(2)
	last.IsLast = true
	w.reportSlots(last)
	r.endTurn()
	w.expectNoReply()
	require.EqualValues(t, 2, r.lastPosted().Serial)
	w.expectReply()

	last.Account.ID++
	w.reportSlots(last)
	r.pass(time.Second) // The shard does not answer.
	w.expectReply()
	r.lastPosted()
	w.expectNoReply()
}

func TestManyLoopsReportRarelyAndSharePosts(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	var periods []uint64
	for id := range uint64(1000) {
		w := r.connect(1 + id)
		w.reportSlots(wire.SlotReport{Slots: 1, AgeMillis: 20_000 * (id % 2), Account: &bill.Account{ID: 1 + id, Serial: 1}})
		var advice bill.Advice
		require.NoError(t, wire.Decode(w.expectReply().Body, &advice))
		periods = append(periods, advice.PeriodMillis)
	}
	require.Equal(t, []uint64{250, 5000, 8990}, []uint64{periods[0], periods[998], periods[999]})
	r.expectNoCall()
	r.pass(1100 * time.Millisecond)
	require.Len(t, r.calls, 1)
	require.EqualValues(t, 1000, r.lastPosted().ID)
}

func TestNothingIsPostedThatTheBillCannotTake(t *testing.T) {
	negative := oldLoop(1)
	negative.Account.Times[bill.Idle] = -1
	for version, reports := range map[uint32][]wire.SlotReport{wire.Version5: {oldLoop(1)}, wire.LatestVersion: {negative, {Slots: 4, Busy: 4}}} {
		r := newRig(t, version)
		w := r.connect(1)
		for _, report := range reports {
			w.reportSlots(report)
			w.expectReply()
		}
		require.EqualValues(t, 4, r.gateway.Fleets()[0].BusySlots)
		w.client.Close()
		r.pass(2 * time.Second)
		r.expectNoCall()
	}
}

func TestAMachineThatHadHungIsBookedAsSlowWhenItGoes(t *testing.T) {
	for name, c := range map[string]struct{ had, want bill.Times }{
		"it was healthy": {bill.Times{bill.Open: 2_000_000}, bill.Times{bill.Machines: 2_000_000}},
		"it vanishes":    {bill.Times{bill.Open: 9_000_000}, bill.Times{bill.Slow: 9_000_000}},
		"it had notice":  {bill.Times{bill.Machines: 9_000_000}, bill.Times{bill.Slow: 9_000_000}},
	} {
		r := newRig(t, wire.LatestVersion)
		r.connect(1).reportSlots(oldLoop(1))
		w, report := r.connect(2), oldLoop(1)
		report.Account.ID, report.Account.Times = 8, c.had
		w.reportSlots(report)
		r.endTurn()
		w.client.Close()
		require.Equal(t, c.want, r.lastPosted().Times, name)
	}
}

func TestOnlyTheLoopsThatAFleetCanSpareMayLeave(t *testing.T) {
	const loops = 20
	after := func(id uint64, change func(*wire.SlotReport)) func(*wire.SlotReport) {
		return func(r *wire.SlotReport) {
			if r.Account.ID > id {
				change(r)
			}
		}
	}
	for name, c := range map[string]struct {
		held   uint32
		change func(*wire.SlotReport)
		want   int
	}{
		"all are idle":              {0, func(*wire.SlotReport) {}, loops - 8},
		"the rest must have room":   {2, func(*wire.SlotReport) {}, 8},
		"a fifth must stay idle":    {3, func(*wire.SlotReport) {}, 2},
		"all are full":              {4, func(*wire.SlotReport) {}, 0},
		"one has another tag":       {0, func(r *wire.SlotReport) { r.Tag = map[bool]string{true: "v2"}[r.Account.ID == 1] }, 0},
		"one has a derived tag":     {0, func(r *wire.SlotReport) { r.Tag = map[bool]string{true: "code-1"}[r.Account.ID == 1] }, loops - 8},
		"all have the same tag":     {0, func(r *wire.SlotReport) { r.Tag = "v2" }, loops - 8},
		"none has finished a job":   {0, func(r *wire.SlotReport) { r.Account.Times = bill.Times{} }, 0},
		"the last eight have hung":  {0, after(12, func(r *wire.SlotReport) { r.Account.Times = bill.Times{} }), loops - 8},
		"the last eight are slow":   {0, after(12, func(r *wire.SlotReport) { r.Account.Times[bill.Slow] = 9_000_000 }), loops - 8},
		"all but eight are full":    {0, after(8, func(r *wire.SlotReport) { r.Busy, r.Offer.Held = 4, 4 }), 6},
		"most have made no offer":   {0, func(r *wire.SlotReport) { r.Offer = map[bool]*bill.Offer{true: r.Offer}[r.Account.ID <= 9] }, 1},
		"the others are going away": {0, func(r *wire.SlotReport) { r.Offer.IsLeaving = r.Offer.IsLeaving || r.Account.ID > 9 }, 1},
	} {
		r := newRig(t, wire.LatestVersion)
		var workers [loops]*worker
		dismissed := map[int]bool{}
		for round := range 3 {
			for i := range workers {
				report := oldLoop(uint64(1 + round))
				report.Account.ID, report.Busy, report.Offer = uint64(1+i), float64(c.held), &bill.Offer{Held: c.held, IsLeaving: dismissed[i]}
				if c.change(&report); round == 0 {
					workers[i], report.Offer = r.connect(uint64(1+i)), nil
				}
				workers[i].reportSlots(report)
				var advice bill.Advice
				require.NoError(t, wire.Decode(workers[i].expectReply().Body, &advice))
				if advice.MayLeave {
					dismissed[i] = true
					require.Positive(t, advice.Room, name)
				} else if times := report.Account.Times; round == 2 && c.want > 0 && !dismissed[i] {
					require.Greater(t, times[bill.Finished], times[bill.Slow], "%s, and one of them stays", name)
				}
			}
		}
		require.Len(t, dismissed, c.want, name)
	}
}

// offerToLeave reports for a loop that saves, and returns whether it may leave.
func (w *worker) offerToLeave(t *testing.T, slots float64, offer bill.Offer) bool {
	report := oldLoop(2)
	report.Account.Times[bill.Saved], report.Slots, report.Busy, report.Offer = 1, slots, float64(offer.Held), &offer
	w.reportSlots(report)
	var advice bill.Advice
	require.NoError(t, wire.Decode(w.expectReply().Body, &advice))
	return advice.MayLeave
}

// newRigWithStayers has eight loops, with 24 idle slots and 40 busy ones.
func newRigWithStayers(t *testing.T) *rig {
	r := newRig(t, wire.LatestVersion)
	for id := range uint64(8) {
		require.False(t, r.connect(1+id).offerToLeave(t, 8, bill.Offer{Held: 5}))
	}
	return r
}

// The loops that have taken a leaver's jobs still look idle until their next reports.
func TestJobsThatWereHandedOnKeepTheirRoomForAWhile(t *testing.T) {
	r := newRigWithStayers(t)
	first, second := r.connect(9), r.connect(10)
	require.True(t, first.offerToLeave(t, 16, bill.Offer{Held: 16}))
	first.offerToLeave(t, 16, bill.Offer{IsLeaving: true})
	require.False(t, second.offerToLeave(t, 8, bill.Offer{Held: 8}))
	r.pass(6 * time.Second)
	require.True(t, second.offerToLeave(t, 8, bill.Offer{Held: 8}))
}

func TestALargeMachineLeavesAsEasilyAsASmallOneIfItsJobsFit(t *testing.T) {
	r := newRigWithStayers(t)
	large := r.connect(9)
	require.False(t, large.offerToLeave(t, 32, bill.Offer{Held: 25}))
	require.True(t, large.offerToLeave(t, 32, bill.Offer{Held: 24}))
}
