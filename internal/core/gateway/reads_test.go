package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/reads"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var (
	anyJob             = encode("job", tuple.Int)
	param7             = encode("param", 7, tuple.String)
	oldParam, newParam = encode("param", 7, "old"), encode("param", 7, "new")
	// paramOfJob is ("param", the job's field 1, ?string).
	paramOfJob = [][]byte{append(wire.AppendJobField([]byte("\x93\xa5param"), 1), 0x91, byte(tuple.String))}
)

func TestACopyIsServedOnlyOnceALaterCheckConfirmsIt(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	r.keepCopy(param7, oldParam)
	early, late := r.connect(1), r.connect(2)

	early.send(wire.Request{Op: wire.OpRd, Pattern: param7})
	_, firstCheck := expectCall[*command.BagVersions](r)
	early.expectNoReply()

	// The leader serves that check, the parameter changes, and only then does another read begin.
	late.send(wire.Request{Op: wire.OpRdp, Pattern: param7})
	_, secondCheck := expectCall[*command.BagVersions](r)
	firstCheck.answer(versions(1))
	require.Equal(t, oldParam, early.expectReply().Tuples)
	late.expectNoReply()

	secondCheck.answer(versions(2))
	_, fetch := expectCall[*command.Read](r)
	fetch.answer(found(newParam, 2))
	require.Equal(t, newParam, late.expectReply().Tuples)
}

func TestALoneChangeOfABagCostsEachPatternOneFetch(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	r.keepCopy(param7, oldParam)
	w := r.connect(1)
	for version := uint64(2); version <= 3; version++ {
		w.send(wire.Request{Op: wire.OpRdp, Pattern: param7})
		_, call := expectCall[*command.BagVersions](r)
		call.answer(versions(version))
		_, call = expectCall[*command.Read](r)
		call.answer(found(newParam, version))
		require.Equal(t, newParam, w.expectReply().Tuples)
	}

	// After two changes in a row, a check would only delay the fetch.
	w.send(wire.Request{Op: wire.OpRdp, Pattern: param7})
	expectCall[*command.Read](r)
}

func TestABlockingReadWhoseMatchHasGoneWaits(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	r.keepCopy(param7, oldParam)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpRd, Pattern: param7})
	_, call := expectCall[*command.BagVersions](r)
	call.answer(versions(2))
	_, call = expectCall[*command.Read](r)
	call.answer(status(command.None))

	read, call := expectCall[*command.Read](r)
	require.Equal(t, command.Wait, read.IfNone)
	w.expectNoReply()
	w.cancel()
	require.Equal(t, "timeout", w.expectReply().Code)
	require.True(t, call.withdrawn)
}

// claimJob7 plays a claim with reads up to the point at which it has committed.
func claimJob7(r *rig, w *worker, lease *wire.Lease) {
	w.send(wire.Request{Op: wire.OpClaim, Pattern: anyJob, Reads: paramOfJob, Lease: lease})
	_, call := expectCall[*command.Take](r)
	r.expectNoCall()
	call.answer(command.Answer{Outcome: granted(70, encode("job", 7))})
}

func TestAClaimIsHeldWhileItsReadIsSlowAndThenComesWithoutIt(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	claimJob7(r, w, nil)
	read, call := expectCall[*command.Read](r)
	require.Equal(t, param7, read.Pattern)
	require.True(t, w.client.HoldsClaims(), "the claim is not held")
	w.expectNoReply()

	r.pass(reads.ReadTimeout)
	reply := w.expectReply()
	require.Len(t, reply.Claims, 1)
	require.Equal(t, wire.AppendNotRead(nil), reply.Reads)
	require.True(t, call.withdrawn)
}

func TestAReplySaysHowLongItsRequestWaitedBeforeItsReads(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpClaim, Pattern: anyJob, Reads: paramOfJob})
	_, call := expectCall[*command.Take](r)
	r.pass(3 * time.Second)
	call.answer(command.Answer{Outcome: granted(70, encode("job", 7))})
	_, call = expectCall[*command.Read](r)
	r.pass(reads.ReadTimeout / 2)
	call.answer(command.Answer{Outcome: granted(0, oldParam)})
	require.EqualValues(t, (3*time.Second - reads.NoticeLife).Milliseconds(), w.expectReply().WaitedMillis)
}

func TestAClaimWaitsLongerForItsReadWhileChecksAreSlow(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	r.keepCopy(param7, oldParam)
	w := r.connect(1)
	for _, took := range []time.Duration{reads.ReadTimeout * 3 / 4, 2 * reads.ReadTimeout} {
		claimJob7(r, w, nil)
		_, check := expectCall[*command.BagVersions](r)
		r.pass(took)
		check.answer(versions(1))
		require.Equal(t, oldParam, w.expectReply().Reads)
	}
	r.pass(5 * time.Second)
	claimJob7(r, w, nil)
	r.pass(reads.ReadTimeout)
	require.Equal(t, wire.AppendNotRead(nil), w.expectReply().Reads)
}

func TestReadsNeverCostAClaim(t *testing.T) {
	for name, play := range map[string]func(*rig, *worker, *leaderCall){
		"cancelled": func(_ *rig, w *worker, _ *leaderCall) { w.cancel() },
		"refused":   func(_ *rig, _ *worker, c *leaderCall) { c.answer(command.Answer{Outcome: command.SpaceDropped()}) },
		"too large": func(_ *rig, _ *worker, c *leaderCall) {
			c.answer(found(encode("param", 7, strings.Repeat("x", limits.ReadBytes+limits.ClaimReadBytes)), 1))
		},
		"slow while the lease runs": func(r *rig, _ *worker, _ *leaderCall) { r.pass(reads.DetachedTimeout) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, wire.LatestVersion)
			w := r.connect(1)
			claimJob7(r, w, &wire.Lease{Detached: true})
			_, call := expectCall[*command.Read](r)
			play(r, w, call)
			reply := w.expectReply()
			require.Len(t, reply.Claims, 1)
			require.Equal(t, wire.AppendNotRead(nil), reply.Reads)
		})
	}
}

func TestANamedClaimWithReadsCanBeRetriedAcrossAnUpgrade(t *testing.T) {
	claim := wire.Request{Op: wire.OpClaim, Name: "a", Pattern: anyJob, Reads: paramOfJob}
	digests := digestsIn(t, 2, claim)
	require.Len(t, digests, 3)
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	w.send(claim)
	for _, want := range digests {
		take, call := expectCall[*command.Take](r)
		require.Equal(t, want, take.Digest)
		call.answer(command.Answer{Outcome: command.Outcome{Status: command.Refused, Code: "id_mismatch"}})
	}
	require.Equal(t, "id_mismatch", w.expectReply().Code)
}

func TestABatchReadsEachPatternOnce(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpClaim, Pattern: anyJob, Max: 3, Reads: paramOfJob})
	_, call := expectCall[*command.Take](r)
	call.answer(command.Answer{Outcome: command.Outcome{
		Status: command.Done, Count: 3, Secret: 5, Tuples: slices.Concat(encode("job", 8), encode("job", 7), encode("job", 7)),
	}})
	_, call = expectCall[*command.Read](r)
	call.answer(status(command.None))
	_, call = expectCall[*command.Read](r)
	call.answer(command.Answer{Outcome: granted(0, oldParam)})
	require.Equal(t, wire.AppendSameRead(append(wire.AppendNoMatch(nil), oldParam...), 1), w.expectReply().Reads)
	r.expectNoCall()
}

// finishWithReads plays a finish that writes results and claims the next job, up to its commit notice.
func finishWithReads(r *rig, w *worker, results []byte) (settle, check *leaderCall) {
	r.keepCopy(param7, oldParam)
	w.send(wire.Request{Op: wire.OpFinish, Claim: &wire.ClaimID{Shard: r.shardOf(anyJob)}, Tuples: results, Pattern: anyJob, Reads: paramOfJob})
	c, settle := expectCall[*command.Settle](r)
	require.True(r.t, c.WantNotice)
	r.expectNoCall()
	settle.answer(status(command.Dry))
	_, check = expectCall[*command.BagVersions](r)
	return settle, check
}

func TestReadsAreCheckedWhileResultsAreDelivered(t *testing.T) {
	for _, checkIsFirst := range []bool{true, false} {
		r := newRig(t, wire.LatestVersion)
		w := r.connect(1)
		settle, check := finishWithReads(r, w, encode("result", 1))
		steps := []func(){
			func() { settle.answer(command.Answer{Outcome: granted(70, encode("job", 7)), Noticed: true}) },
			func() { check.answer(versions(1)) },
		}
		if checkIsFirst {
			slices.Reverse(steps)
		}
		steps[0]()
		w.expectNoReply()
		steps[1]()
		require.Equal(t, oldParam, w.expectReply().Reads)
		r.expectNoCall()
	}
}

func TestAnEarlyCheckDoesNotServeAReadThatItMayPrecede(t *testing.T) {
	for name, c := range map[string]struct {
		results         []byte
		noticed, isSlow bool
	}{
		"the finish writes to the read's shard":     {results: newParam, noticed: true},
		"another leader has run the command since":  {results: encode("result", 1)},
		"the results were a long time on their way": {results: encode("result", 1), noticed: true, isSlow: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, wire.LatestVersion)
			w := r.connect(1)
			settle, check := finishWithReads(r, w, c.results)
			check.answer(versions(1))
			if c.isSlow {
				r.pass(2 * reads.NoticeLife)
			}
			r.endTurn()
			settle.answer(command.Answer{Outcome: granted(70, encode("job", 7)), Noticed: c.noticed})
			w.expectNoReply()
			_, check = expectCall[*command.BagVersions](r)
			check.answer(versions(1))
			require.Equal(t, oldParam, w.expectReply().Reads)
		})
	}
}

func TestANoticeBeforeTheCommitServesNoReadOfItsOwnShard(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	job := encode("job", 7)
	r.keepCopy(job, job)
	w.send(wire.Request{Op: wire.OpFinish, Claim: &wire.ClaimID{Shard: r.shardOf(anyJob)}, Pattern: anyJob, Reads: [][]byte{job}})
	_, settle := expectCall[*command.Settle](r)
	settle.answer(status(command.Dry))
	_, check := expectCall[*command.BagVersions](r)
	check.answer(versions(1))
	r.endTurn()
	settle.answer(command.Answer{Outcome: granted(70, job), Noticed: true})
	w.expectNoReply()
}

func TestAReadDoesNotWaitForTheAnswersToEarlierChecks(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	r.keepCopy(param7, oldParam)
	for id := range reads.SpacedChecks + 1 {
		r.connect(uint64(id + 1)).send(wire.Request{Op: wire.OpRd, Pattern: param7})
		if id < reads.SpacedChecks {
			expectCall[*command.BagVersions](r)
		}
		r.now += reads.CheckGap
	}
	r.expectNoCall()
}
