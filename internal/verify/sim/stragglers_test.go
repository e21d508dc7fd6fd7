package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// These stories have the cluster and the two jobs of a leaseScript.

func playStragglers(t *testing.T, script func(*leaseScript)) {
	t.Parallel()
	playLeaseScriptFrom(t, wire.LatestVersion, 3, script)
}

var withCopies = wire.Lease{SecondCopies: true}

func (l *leaseScript) claimOrCopy(c *client) *call {
	return c.start(wire.Request{Op: wire.OpClaim, Space: l.space, Pattern: anyJob, Lease: &withCopies, Offers: true}, forever)
}

func (l *leaseScript) finish(claim wire.ClaimID) {
	l.worker.must(l.task, wire.Request{Op: wire.OpFinish, Claim: &claim})
	l.worker.forget(heldJob{claim: claim})
}

// straggle finishes the first job, with meanwhile for its work, and claims the second.
func (l *leaseScript) straggle(meanwhile func()) wire.ClaimID {
	first := l.claim(withCopies)
	meanwhile()
	l.finish(first)
	return l.claim(withCopies)
}

func (l *leaseScript) requireCopy(waiting *call, within time.Duration) wire.ClaimID {
	l.require(l.task.Await(within, func() bool { return !waiting.open() }), "no copy came", l.openCalls)
	l.require(len(waiting.reply.Notes) == 1 && waiting.reply.Notes[0].IsSecondCopy, "that is no copy", func() string { return fmt.Sprint(*waiting.reply) })
	return waiting.reply.Claims[0]
}

func (l *leaseScript) restartNodes(after time.Duration) {
	for _, v := range l.servers[:3] {
		v.Kill()
	}
	l.pass(after)
	for _, v := range l.servers[:3] {
		v.start()
	}
}

func TestAnOutageIsNoPartOfAJobsLength(t *testing.T) {
	playStragglers(t, func(l *leaseScript) {
		l.straggle(func() { l.restartNodes(time.Minute) })
		l.requireCopy(l.claimOrCopy(l.newClientAt(l.other)), 20*time.Second)
	})
}

func TestAJumpOfTheClockIsNoPartOfAJobsLength(t *testing.T) {
	playStragglers(t, func(l *leaseScript) {
		l.straggle(func() {
			l.other.Kill()
			l.other.Skew = time.Hour
			l.other.start()
			l.newClientAt(l.other).must(l.task, wire.Request{Op: wire.OpCount, Pattern: anyJob}) // Its call moves the leader's clock.
		})
		l.requireCopy(l.claimOrCopy(l.newClientAt(l.other)), 20*time.Second)
	})
}

func TestAHungJobIsCopiedAfterAllNodesHaveRestarted(t *testing.T) {
	playStragglers(t, func(l *leaseScript) {
		l.straggle(func() {})
		l.pass(2 * time.Minute) // A checkpoint takes the finish out of the log.
		l.restartNodes(0)
		l.requireCopy(l.claimOrCopy(l.newClientAt(l.other)), 20*time.Second)
	})
}

func TestTwoClaimsAreStillOneJobAfterAllNodesHaveRestarted(t *testing.T) {
	playStragglers(t, func(l *leaseScript) {
		holder, other := l.straggle(func() {}), l.newClientAt(l.other)
		second := l.requireCopy(l.claimOrCopy(other), 10*time.Second)
		l.pass(2 * time.Minute)
		l.restartNodes(0)
		l.require(l.claimed() == 1, "the job is not counted once", l.openCalls)
		other.must(l.task, wire.Request{Op: wire.OpFinish, Claim: &second})
		late := l.worker.do(l.task, wire.Request{Op: wire.OpFinish, Space: l.space, Claim: &holder})
		l.require(late.Code == string(errcode.ClaimLost) && l.claimed() == 0, "the job has outlasted its finish", l.openCalls)
	})
}

func TestAHealthyJobGetsNoCopy(t *testing.T) {
	playStragglers(t, func(l *leaseScript) {
		l.straggle(func() { l.pass(time.Minute) })
		waiting := l.claimOrCopy(l.newClientAt(l.other))
		l.pass(55 * time.Second)
		l.require(waiting.open(), "a job was copied before it had run as long as the last", l.openCalls)
		l.requireCopy(waiting, 10*time.Second)
	})
}

func TestACopyGoesToAnotherHostIfOneIsIdle(t *testing.T) {
	playStragglers(t, func(l *leaseScript) {
		l.worker = l.startClient(&client{only: l.first, host: "sick"})
		l.straggle(func() { l.pass(5 * time.Second) })
		var waiting []*call
		for _, host := range []string{"sick", "sick", "healthy", "sick"} {
			waiting = append(waiting, l.claimOrCopy(l.provenWorker(l.other, host)))
		}
		l.requireCopy(waiting[2], 7*time.Second)
	})
}

// A gateway ranks only its own workers. Whichever finds the job first must leave the others time to offer a better one.
func TestACopyWaitsForAnotherHostAtAnotherGateway(t *testing.T) {
	t.Parallel()
	for healthy := range 3 {
		t.Run(fmt.Sprint(healthy), func(t *testing.T) {
			playStragglers(t, func(l *leaseScript) {
				l.worker = l.startClient(&client{only: l.first, host: "sick"})
				l.straggle(func() { l.pass(5 * time.Second) })
				hosts := []string{"sick", "sick", "sick"}
				hosts[healthy] = "healthy"
				var waiting []*call
				for i, host := range hosts {
					waiting = append(waiting, l.claimOrCopy(l.provenWorker(l.servers[i], host)))
				}
				l.requireCopy(waiting[healthy], 7*time.Second)
			})
		})
	}
}

// provenWorker returns one that has finished a job, of another bag.
func (l *leaseScript) provenWorker(at *server, host string) *client {
	c := l.startClient(&client{only: at, host: host})
	c.must(l.task, wire.Request{Op: wire.OpOut, Tuples: encode("other", 0)})
	claim := c.must(l.task, wire.Request{Op: wire.OpClaim, Pattern: encode("other", 0)}).Claims[0]
	c.must(l.task, wire.Request{Op: wire.OpFinish, Claim: &claim})
	return c
}

// A crowd of idle slots causes no request until a job is behind, and then about one for each gateway.
func TestIdleSlotsCostNothingAndCopiesThatAlwaysFailAreFew(t *testing.T) {
	playStragglers(t, func(l *leaseScript) {
		l.straggle(func() {})
		copies := 0
		for i := range 20 {
			c := l.newClientAt(l.servers[i%len(l.servers)])
			for range 25 {
				l.Spawn(func(t *world.Task) {
					for {
						claim := l.claimOrCopy(c).wait(t).Claims[0]
						copies++
						c.must(t, wire.Request{Op: wire.OpFail, Claim: &claim})
						c.forget(heldJob{claim: claim})
					}
				})
			}
		}
		l.pass(2 * time.Minute)
		offers := l.counts["offers accepted"]
		l.require(4 <= copies && copies <= 12 && offers <= copies*len(l.servers), "the copies are not bounded", func() string {
			return fmt.Sprintf("%d copies, and %d offers", copies, offers)
		})
		l.require(l.claimed() == 1, "failed copies have parked their job", l.openCalls)
	})
}

func TestCopiesThatSaveAndThenFailLetAHealthyRunFinish(t *testing.T) {
	playStragglers(t, func(l *leaseScript) {
		holder, broken := l.straggle(func() {}), l.newClientAt(l.other)
		for copies := 0; ; copies++ {
			l.require(copies < 10, "the copies are not bounded", l.openCalls)
			waiting := l.claimOrCopy(broken)
			if !l.task.Await(6*time.Second, func() bool { return !waiting.open() }) {
				l.finish(holder)
				return
			}
			second := waiting.reply.Claims[0]
			require.NoError(t, l.save(broken, second, 1))
			broken.must(l.task, wire.Request{Op: wire.OpFail, Claim: &second})
		}
	})
}

// newState returns the save of a state that no other has.
func newState(claim wire.ClaimID, serial uint64, ran time.Duration) wire.Request {
	save := wire.Save{Claim: claim.Secret, Serial: serial, RanMillis: uint64(ran.Milliseconds()), State: fmt.Append(nil, claim, serial)}
	return wire.Request{Op: wire.OpSettle, Shard: claim.Shard, Saves: []wire.Save{save}}
}

func (l *leaseScript) save(c *client, claim wire.ClaimID, serial uint64) error {
	return c.must(l.task, newState(claim, serial, 0)).SaveErr(0)
}

func (l *leaseScript) isInForce(claim wire.ClaimID) bool {
	return l.worker.do(l.task, wire.Request{Op: wire.OpRenew, Space: l.space, Claim: &claim}).Code == ""
}

func TestTheRunThatSavesFirstKeepsItsJob(t *testing.T) {
	playStragglers(t, func(l *leaseScript) {
		holder, other := l.claim(withCopies), l.newClientAt(l.other)
		l.claim(wire.Lease{})
		require.NoError(t, l.save(l.worker, holder, 1))
		second := l.requireCopy(l.claimOrCopy(other), 10*time.Second)
		require.NoError(t, l.save(l.worker, holder, 2))
		require.True(t, errcode.Is(l.save(other, second, 1), errcode.ClaimLost))

		// Once the next copy has saved, the holder is behind it for good.
		second = l.requireCopy(l.claimOrCopy(other), 10*time.Second)
		require.NoError(t, l.save(other, second, 1))
		other.must(l.task, wire.Request{Op: wire.OpRelease, Claim: &second})
		require.True(t, l.isInForce(holder))
		require.True(t, errcode.Is(l.save(l.worker, holder, 3), errcode.ClaimLost))
		require.EqualValues(t, 1, l.claimed(), "only the other job is left")
	})
}

// A claim's reply may be so late that a copy has replaced the state which it names. Every worker fails a run that cannot read its state.
func TestAHolderWhoseStateWasReplacedCostsNoTryAndDropsNoState(t *testing.T) {
	playStragglers(t, func(l *leaseScript) {
		first, other := l.straggle(func() {}), l.newClientAt(l.other)
		require.NoError(t, l.save(l.worker, first, 1))
		l.worker.must(l.task, wire.Request{Op: wire.OpRelease, Claim: &first})
		holder := l.claim(wire.Lease{SecondCopies: true, Tries: 2})
		second := l.requireCopy(l.claimOrCopy(other), 10*time.Second)
		require.NoError(t, l.save(other, second, 1))

		read := l.worker.do(l.task, wire.Request{Op: wire.OpGetState, Space: l.space, Claim: &holder, Value: &wire.Value{Serial: 1}})
		l.worker.do(l.task, wire.Request{Op: wire.OpFail, Space: l.space, Claim: &holder})
		released := other.do(l.task, wire.Request{Op: wire.OpRelease, Space: l.space, Claim: &second})
		notes := l.worker.must(l.task, wire.Request{Op: wire.OpClaim, Pattern: anyJob}).Notes
		l.require(len(notes) == 1 && notes[0].Saved != nil && notes[0].Failures == 0, "a late run has cost its job a try or its state", func() string { return fmt.Sprint(notes) })
		l.require(read.Code == string(errcode.ClaimLost) && released.Code == "", "the late run has not given way", func() string { return read.Code + ", " + released.Code })
	})
}

// The worker has lost one race, but its other job may be merely long, or have just ended.
func TestNoFurtherCopyReplacesAHolderThatIsNotOvertaken(t *testing.T) {
	playStragglers(t, func(l *leaseScript) {
		l.finish(l.claim(withCopies))
		l.finish(l.claim(withCopies))
		healthy := l.newClientAt(l.other)
		l.worker.must(l.task, wire.Request{Op: wire.OpOut, Tuples: slices.Repeat(encode("job", 0), 2)})
		holders := []wire.ClaimID{l.claim(withCopies), l.claim(withCopies)}
		l.pass(5 * time.Second)
		won := l.requireCopy(l.claimOrCopy(healthy), 10*time.Second)
		l.requireCopy(l.claimOrCopy(healthy), 10*time.Second)
		healthy.must(l.task, wire.Request{Op: wire.OpFinish, Claim: &won})
		l.requireCopy(l.claimOrCopy(l.newClientAt(l.other)), 20*time.Second)
		l.require(slices.ContainsFunc(holders, l.isInForce) && l.claimed() == 1, "the first run was given up", l.openCalls)
	})
}

// savingStraggler finishes a job of a minute that saves, and claims the second.
func (l *leaseScript) savingStraggler() wire.ClaimID {
	first := l.claim(withCopies)
	saver := l.keepSaving(l.worker, first, 0)
	l.pass(time.Minute)
	saver.isStopped = true
	l.finish(first)
	return l.claim(withCopies)
}

// A slow machine saves as often as a healthy one, and always sooner than its copy.
func TestALateRunThatSavesIsAskedToHandOnButOnlyForAWorkerThatHasFinishedAJob(t *testing.T) {
	playStragglers(t, func(l *leaseScript) {
		holder := l.savingStraggler()
		saver, unproven := l.keepSaving(l.worker, holder, 0), l.claimOrCopy(l.newClientAt(l.other))
		l.pass(2 * time.Minute)
		l.require(unproven.open() && saver.handOns == 0, "a run was stopped for a worker that may be hung", l.openCalls)
		l.requireCopy(l.claimOrCopy(l.provenWorker(l.other, "healthy")), 10*time.Second)
		l.pass(5 * time.Second)
		l.require(saver.handOns == 1 && l.isInForce(holder), "the run was not asked once", l.openCalls)
	})
}

// A copy may be on a slow machine too, and must then make room for the next.
func TestALateJobMovesOnFromAHungHolderAndAHungCopyIsStillReplacedSoon(t *testing.T) {
	playStragglers(t, func(l *leaseScript) {
		hung, c := l.savingStraggler(), l.newClientAt(l.other)
		second := l.requireCopy(l.claimOrCopy(c), 10*time.Second)
		saver := l.keepSaving(c, second, time.Minute)
		waiting := l.claimOrCopy(l.provenWorker(l.other, "healthy"))
		l.pass(15 * time.Second)
		l.require(waiting.open(), "a copy that saves was replaced", l.openCalls)
		l.requireCopy(waiting, 15*time.Second)
		l.pass(5 * time.Second)
		l.require(!l.isInForce(hung) && l.isInForce(second) && saver.handOns == 1, "the job has not moved on", l.openCalls)

		saver.isStopped = true
		l.requireCopy(l.claimOrCopy(l.newClientAt(l.other)), 10*time.Second)
		l.requireCopy(l.claimOrCopy(l.newClientAt(l.other)), 10*time.Second)
	})
}

// A slow machine saves as often as a healthy one, so a late job must be able to move again and again.
func TestALateJobMovesOnAgainAndAgainAndAHungCopyIsStillReplacedSoon(t *testing.T) {
	playStragglers(t, func(l *leaseScript) {
		owner, claim := l.worker, l.savingStraggler()
		saver := l.keepSaving(owner, claim, 0)
		l.pass(time.Minute)
		for hop, spent := 0, time.Minute; hop < 7; hop, spent = hop+1, spent*3/2 {
			c, began := l.provenWorker(l.other, fmt.Sprint("host", hop)), l.Now()
			l.requireCopy(l.claimOrCopy(c), spent/2)
			l.require(l.task.Await(spent/2-(l.Now()-began), func() bool { return saver.handOns > 0 }), "the run was not asked to hand on", l.openCalls)
			saver.isStopped = true
			owner.must(l.task, wire.Request{Op: wire.OpSettle, Shard: claim.Shard, Groups: []wire.Group{{Ending: wire.EndReturn, Claims: []uint64{claim.Secret}}}})
			owner.forget(heldJob{claim: claim})
			owner, claim = c, c.must(l.task, wire.Request{Op: wire.OpClaim, Space: l.space, Pattern: anyJob, Lease: &withCopies}).Claims[0]
			saver = l.keepSaving(owner, claim, spent)
		}
		l.pass(5 * time.Second)
		saver.isStopped = true
		l.requireCopy(l.claimOrCopy(l.newClientAt(l.other)), 10*time.Minute)
		l.requireCopy(l.claimOrCopy(l.newClientAt(l.other)), 20*time.Second)
	})
}

type steadySaver struct {
	isStopped bool
	handOns   int
}

// keepSaving saves every second, as a run that has resumed after so much time.
func (l *leaseScript) keepSaving(c *client, claim wire.ClaimID, spent time.Duration) *steadySaver {
	saver := new(steadySaver)
	l.Spawn(func(t *world.Task) {
		for serial := uint64(1); !saver.isStopped; serial++ {
			saver.handOns += len(c.must(t, newState(claim, serial, spent+time.Duration(serial)*time.Second)).HandOn)
			t.Sleep(time.Second, time.Second)
		}
	})
	return saver
}

// While a fleet shrinks, a job's copies are handed on again and again. A wait that doubled with each would outlast the campaign.
func TestCopiesThatAreHandedOnDoNotDelayTheNext(t *testing.T) {
	playStragglers(t, func(l *leaseScript) {
		l.straggle(func() {})
		for range 12 {
			c := l.newClientAt(l.other)
			second := l.requireCopy(l.claimOrCopy(c), 10*time.Second)
			require.NoError(t, l.save(c, second, 1))
			c.must(l.task, wire.Request{Op: wire.OpSettle, Shard: second.Shard, Groups: []wire.Group{{Ending: wire.EndReturn, Claims: []uint64{second.Secret}}}})
			c.forget(heldJob{claim: second})
		}
		l.requireCopy(l.claimOrCopy(l.newClientAt(l.other)), 10*time.Second) // It hangs, as its holder does.
		l.requireCopy(l.claimOrCopy(l.newClientAt(l.other)), 10*time.Second)
	})
}
