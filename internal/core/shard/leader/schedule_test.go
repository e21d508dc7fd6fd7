package leader_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func delayedOut(delay time.Duration, count int, tuples []byte) *command.Out {
	run := command.Run{Count: uint32(count), Tuples: tuples, Schedule: wire.Schedule{DelayMillis: uint64(delay.Milliseconds())}}
	return &command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}
}

func (r *rig) waitingJobs() uint64 {
	return r.do(&command.Count{Query: queryOf(anyJob.pattern())}).Outcome.Count
}

func TestAFastCalendarBringsADelayForwardOnlyOnce(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(0, 0)
	r.do(r.request(delayedOut(5*time.Minute, 1, encode("job", 1, 1))))
	for election := range uint64(20) {
		r.do(r.request(delayedOut(time.Hour, 1, encode("job", 2, 2)))) // so that this leader logs its clock
		r.pass(5*env.TickInterval, env.TickInterval)
		r.replica.Follow()
		r.skew = time.Minute - r.skew
		r.replica.Lead(2 + election)
	}
	require.Zero(t, r.waitingJobs())
	r.pass(4*time.Minute, time.Second)
	require.EqualValues(t, 1, r.waitingJobs())
}

func TestADelayDoesNotRestartWithANewLeader(t *testing.T) {
	for name, changeLeader := range map[string]func(*rig){
		"a restart": func(r *rig) { r.checkpoint(); r.restart() },
		"an election, with a calendar that falls behind": func(r *rig) {
			r.replica.Follow()
			r.skew -= time.Hour
			r.replica.Lead(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.startCampaign(0, 0)
			r.do(r.request(delayedOut(10*time.Second, 1, encode("job", 1, 1))))
			r.do(r.request(delayedOut(365*24*time.Hour, 1, encode("job", 2, 2))))
			for range 10 {
				require.Zero(t, r.waitingJobs(), "it fell due early")
				r.pass(time.Second, env.TickInterval)
				changeLeader(r)
			}
			r.pass(5*env.TickInterval, env.TickInterval)
			require.EqualValues(t, 1, r.waitingJobs(), "it did not fall due")

			r.pass(364*24*time.Hour, 24*time.Hour)
			require.EqualValues(t, 1, r.waitingJobs(), "it fell due early")
			r.pass(24*time.Hour, time.Hour)
			require.EqualValues(t, 2, r.waitingJobs(), "it did not fall due")
		})
	}
}

func TestTuplesThatFallDueTogetherArePromotedALittleInEachTick(t *testing.T) {
	const count = 200_000
	r := newRig(t, 1)
	r.startCampaign(0, 0)
	var tuples []byte
	for n := range count {
		tuples = append(tuples, encode("job", n, 0)...)
	}
	r.do(r.request(delayedOut(time.Second, count, tuples)))
	r.pass(900*time.Millisecond, env.TickInterval)
	r.checkpoint()
	r.restart()
	taker := r.send(r.request(&command.Take{Pattern: encode("job", count-1, tuple.Int)}))
	for waiting := uint64(0); taker.Outcome.Status == command.Undecided; {
		r.pass(env.TickInterval, env.TickInterval)
		counts := r.do(&command.Count{Query: queryOf(anyJob.pattern())})
		require.Less(t, counts.Outcome.Count-waiting, uint64(count/4))
		require.EqualValues(t, count, counts.Outcome.Count+counts.Delayed+taker.Outcome.Count)
		waiting = counts.Outcome.Count
	}
	require.Equal(t, []item{{"job", 0, 0}}, itemsOf(r.claim(1)))
}

func TestSlowCommitsDoNotSlowTuplesThatFallDueTogether(t *testing.T) {
	const count = 50_000
	r := newRig(t, 1)
	r.startCampaign(0, 0)
	r.do(r.request(delayedOut(time.Second, count, bytes.Repeat(encode("job", 1, 0), count))))
	for r.waitingJobs() == 0 {
		r.pass(env.TickInterval, env.TickInterval)
	}
	for range 20 { // ticks in which nothing commits
		r.now += env.TickInterval
		r.host.Tick()
		r.host.Flush()
	}
	require.Equal(t, 8, len(r.log)-r.applied, "several Promotes are under way, but not one for each tick")
}

func TestAWaitHearsOfATupleThatIsDelayedAfterItBegan(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(0, 0)
	recheck := func(token uint64) command.Status {
		return r.do(&command.Recheck{Space: space, Token: token}).Outcome.Status
	}
	watch := command.Watch{Query: queryOf(anyJob.pattern()), InProgress: true, Marked: true}
	waitToken := r.do(&watch).Token
	r.restart()
	require.Equal(t, command.None, recheck(waitToken), "a new leader goes by the mark")

	r.do(&watch)
	probe := r.do(&command.Watch{Query: queryOf(anyJob.pattern())})
	r.do(r.request(outOf(jobNumber(1).delayed())))
	require.Equal(t, command.Missed, recheck(waitToken), "the watch of a probe has confirmed a wait")
	require.Equal(t, command.Dry, probe.Outcome.Status)
	require.Equal(t, command.None, recheck(probe.Token))
}

func TestAHandOffDoesNotPassAHigherPriority(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(0, 0)
	taker := r.do(r.request(&command.Take{Pattern: anyJob.pattern()}))
	r.send(r.request(outOf(jobNumber(1).with(5), jobNumber(2).with(5))))
	r.do(r.request(outOf(jobNumber(3))))
	require.Equal(t, []item{jobNumber(1).with(5)}, itemsOf(taker))
}

func TestAnOfferGivesWayToAHigherPriority(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(1, 0)
	offer := r.do(&command.Reserve{Query: queryOf(anyJob.pattern())})
	r.do(r.request(outOf(jobNumber(1).with(5))))
	commit := r.do(r.request(&command.Take{Pattern: anyJob.pattern(), IfNone: command.Once, Token: offer.Token}))
	require.Equal(t, []item{jobNumber(1).with(5)}, itemsOf(commit))
	require.Equal(t, jobs(0), itemsOf(r.claim(5)))
}

// storeDeep stores a bag of one priority that takes several turns to search, with its only ("job", 7, …) last.
func (r *rig) storeDeep(priority uint8) {
	const count = 100_000
	var tuples []byte
	for n := range count {
		tuples = append(tuples, encode("job", 100+n, 0)...)
	}
	run := command.Run{Count: count + 1, Tuples: append(tuples, encode("job", 7, 1)...), Schedule: wire.Schedule{Priority: priority}}
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}))
}

func TestAReadThatIsStillSearchingIgnoresALowerPriority(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(0, 0)
	r.storeDeep(5)
	read := r.send(&command.Read{Query: queryOf(query{"job", 7}.pattern())})
	r.turn()
	r.do(r.request(outOf(item{"job", 7, 2})))
	require.Equal(t, []item{{"job", 7, 1}}, itemsOf(read))
}

func TestAnUpdateOfADeepBagFindsTheHighestPriority(t *testing.T) {
	r := newRig(t, 1)
	claims := r.startCampaign(1, 1)
	r.do(r.request(outOf(item{"job", 7, 100})))
	r.storeDeep(5)
	r.storeDeep(3)
	add := wire.Update{Kind: wire.Add, Pattern: query{"job", 7}.pattern(), Field: 2, Operand: encode(10), Initial: encode("job", 7, 0)}
	r.do(r.request(&command.Update{Update: add}))
	r.do(r.request(settleOne(wire.EndFinish, claims[0], command.Parcel{Updates: []wire.Update{add}})))
	r.restart()
	var serials []int64
	for range 3 {
		serials = append(serials, itemsOf(r.do(r.request(&command.Take{Pattern: add.Pattern})))[0].serial)
	}
	require.Equal(t, []int64{21, 1, 100}, serials)
}

func TestABagsVersionCoversAllItsPriorities(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(1, 0)
	versions := &command.BagVersions{Space: space, Patterns: [][]byte{anyJob.pattern()}}
	before := r.do(versions).Versions
	r.do(r.request(outOf(jobNumber(1).with(5))))
	require.NotEqual(t, before, r.do(versions).Versions)
}

func TestAFewUrgentJobsAreNotGrantedAhead(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(100, 5)
	ahead := func() uint64 {
		c := pack(anyJob.pattern(), r.batch(10))
		c.Lease.Ahead = true
		return r.do(c).Outcome.Count
	}
	r.do(r.request(outOf(jobNumber(200).with(1), jobNumber(201).with(1))))
	require.Zero(t, ahead())
	require.Len(t, itemsOf(r.claim(10)), 2)
	require.EqualValues(t, 10, ahead())
}

func TestOnlyAJobsFirstInterruptionsAreFree(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(1, 0)
	for range 5 {
		r.do(r.request(settleOne(wire.EndInterrupt, r.claim(1).Outcome.Secret)))
		r.checkpoint()
		r.restart()
	}
	require.Equal(t, []wire.Note{{Failures: 2, Interruptions: 3}}, r.claim(1).Outcome.Notes)
}

func TestAJobKeepsTheMarkOfTheLastStreakThatPassedItOver(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(1, 0)
	for streak := range uint64(2) {
		c := command.SettleOne(command.Request{}, wire.EndPassOver, r.claim(1).Outcome.Secret, command.EncodePassOver(1+streak, 5000))
		r.do(r.request(c))
	}
	r.do(r.request(settleOne(wire.EndRelease, r.claim(1).Outcome.Secret)))
	r.checkpoint()
	r.restart()
	require.Equal(t, []wire.Note{{Streak: 2, PassedOver: 5000}}, r.claim(1).Outcome.Notes)
}

func TestAMoveIsAnsweredOnlyOnceItsTuplesHaveArrived(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(50, 0)
	r.far.down = true
	to := &command.Move{Space: 9, Shards: 2, Keys: []command.SpaceKey{{Name: "job", Field: 1}}}
	move := r.request(&command.Take{Pattern: anyJob.pattern(), Max: 100, IfNone: command.Probe, Move: to})
	first, retry := r.do(move), r.do(move)
	cancel := r.do(&command.Close{Request: *command.RequestOf(move), Ending: command.Cancelled})
	for _, answer := range []*command.Answer{first, retry, cancel} {
		require.Equal(t, command.Undecided, answer.Outcome.Status)
	}
	r.far.down = false
	r.pass(time.Second, env.TickInterval)
	require.EqualValues(t, []uint64{50, 50, 50}, []uint64{first.Outcome.Count, retry.Outcome.Count, cancel.Outcome.Count})
	near := itemsOf(r.do(&command.Scan{Query: command.Query{Space: 9, Pattern: anyJob.pattern()}, Max: 100}))
	require.NotEmpty(t, r.far.items)
	require.Len(t, append(near, r.far.items...), 50)

	r.do(r.request(outOf(jobNumber(1))))
	r.do(&command.Drop{Space: 9})
	require.Equal(t, command.Refused, r.do(r.request(move)).Outcome.Status)
	require.EqualValues(t, 1, r.waitingJobs())
}

func TestAFullDiskRefusesMoves(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(50, 0)
	r.diskFull = true
	move := func(to command.Move) command.Outcome {
		return r.do(r.request(&command.Take{Pattern: anyJob.pattern(), Max: 100, IfNone: command.Probe, Move: &to})).Outcome
	}
	require.EqualValues(t, errcode.DiskFull, move(command.Move{Space: 9, Shards: 2, Keys: []command.SpaceKey{{Name: "job", Field: 1}}}).Code)
	require.EqualValues(t, errcode.DiskFull, move(command.Move{Space: space, Priority: new(uint8(5))}).Code)
	r.diskFull = false
	require.EqualValues(t, 50, move(command.Move{Space: space, Priority: new(uint8(5))}).Count)
}

func TestADelayHasStartedOnceItsWriteIsAnswered(t *testing.T) {
	const delay = 10 * time.Second
	later := delayedOut(delay, 1, encode("job", 1, 1))
	claim := func(r *rig) uint64 {
		r.do(r.request(outOf(jobNumber(1))))
		return r.do(r.request(&command.Take{Pattern: anyJob.pattern(), Lease: &wire.Lease{Millis: 60_000}})).Outcome.Secret
	}
	for name, write := range map[string]func(*rig) command.Command{
		"an out":   func(r *rig) command.Command { return r.request(later) },
		"a finish": func(r *rig) command.Command { return r.request(settleOne(wire.EndFinish, claim(r), later.Parcel)) },
		"a release": func(r *rig) command.Command {
			release := settleOne(wire.EndRelease, claim(r))
			release.Groups[0].DelayMillis = uint64(delay.Milliseconds())
			return r.request(release)
		},
		"another shard's finish": func(*rig) command.Command {
			return &command.Deliver{From: farShard, First: 1, Messages: []command.Message{command.Seal(space, &later.Parcel)}}
		},
		"a retry at the next leader": func(r *rig) command.Command {
			out := r.request(later)
			r.send(out)
			r.failOver(true)
			return out
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.startCampaign(0, 0)
			answer := r.send(write(r))
			for answer.Outcome.Status != command.Done {
				require.True(t, r.turn(), "it was not answered")
			}
			r.now += 2 * delay
			r.restart()
			r.pass(5*env.TickInterval, env.TickInterval)
			require.EqualValues(t, 1, r.waitingJobs())
		})
	}
}
