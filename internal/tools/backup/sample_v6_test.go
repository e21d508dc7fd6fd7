package backup_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// sampleV6 adds to a sample what cluster version 6 stores.
type sampleV6 struct {
	Space string
	// Kept is a value that a job has put before its save.
	Kept string
	// Holder and Copy are the two claims of one job.
	Holder, Copy wire.ClaimID
	// PauseEnd is when the timed pause ends, in Unix milliseconds.
	PauseEnd int64
}

func (s *sampleV6) aspects() []aspect {
	return []aspect{
		{"saves", writeSaves, checkSaves},
		{"a value kept by a save", s.writeKeptValue, s.checkKeptValue},
		{"a tag", writeTag, checkTag},
		{"a second copy", s.writeSecondCopy, s.checkSecondCopy},
		{"stages", writeStages, checkStages},
		{"a bill", writeBill, checkBill},
		{"a rate", writeRate, checkRate},
		{"a timed pause", s.writeTimedPause, s.checkTimedPause},
		{"a job for later", writeLater, checkLater},
		{"a cap's best discard", writeDiscards, checkDiscards},
		{"an index", writeIndex, checkIndex},
		{"a cancel", writeCancel, checkCancel},
		{"the rows of a load", writeLoadedRows, checkLoadedRows},
	}
}

func writeSampleV6(t *testing.T, client *shardline.Client, space string) *sampleV6 {
	s := &sampleV6{Space: space}
	for _, suffix := range []string{"", movedTo} {
		_, err := client.CreateSpace(bounded(t), space+suffix, nil)
		require.NoError(t, err)
	}
	openSpace(t, client, space).write(t, s.aspects())
	return s
}

// claimOne claims (name, 0) for an hour.
func (in sampleSpace) claimOne(t *testing.T, name string, options ...shardline.Option) *shardline.Claim {
	claim, err := in.Claim(bounded(t), shardline.Pattern{name, 0}, append(options, longLease...)...)
	require.NoError(t, err)
	return claim
}

func save(t *testing.T, claim *shardline.Claim, state string) *shardline.Claim {
	require.NoError(t, claim.SaveAndWait(bounded(t), []byte(state)))
	return claim
}

func requireState(t *testing.T, claim *shardline.Claim, want string) {
	state, err := claim.Saved(bounded(t))
	require.NoError(t, err)
	require.Equal(t, want, string(state), claim.Tuple)
}

// savedStates has each job's state by its name.
var savedStates = map[string]string{
	"small state": "step 7", "large state": valueOfSize(2 * limits.InlineStateBytes),
	"running state": "step 8", "parked state": "step 9", "moved state": valueOfSize(3 * limits.InlineStateBytes),
}

func writeSaves(t *testing.T, in sampleSpace) {
	for name, state := range savedStates {
		outJobs(t, in.Client, name, 1)
		switch claim := save(t, save(t, in.claimOne(t, name, shardline.WithTries(1)), "replaced"), state); name {
		case "running state":
		case "parked state":
			isParked, err := claim.Fail(bounded(t), "bad molecule")
			require.NoError(t, err)
			require.True(t, isParked)
		default:
			require.NoError(t, claim.Release(bounded(t)))
		}
	}
	_, err := in.Move(bounded(t), intsNamed("moved state"), shardline.ToSpace(in.name+movedTo))
	require.NoError(t, err)
}

func checkSaves(t *testing.T, in sampleSpace) {
	require.Equal(t, 1, takeBack(t, in.Client, intsNamed("running state")))
	_, err := in.Requeue(bounded(t), intsNamed("parked state"))
	require.NoError(t, err)
	for name, state := range savedStates {
		space := in
		if name == "moved state" {
			space = openSpace(t, in.Client, in.name+movedTo)
		}
		requireState(t, space.claimOne(t, name), state)
	}
}

func (s *sampleV6) writeKeptValue(t *testing.T, in sampleSpace) {
	outJobs(t, in.Client, "keeping", 1)
	claim := in.claimOne(t, "keeping")
	var err error
	s.Kept, err = claim.Put(bounded(t), strings.NewReader("frames"))
	require.NoError(t, err)
	require.NoError(t, save(t, claim, s.Kept).Release(bounded(t)))
}

// checkKeptValue cancels the job, since that deletes the value only if the save still lists it.
func (s *sampleV6) checkKeptValue(t *testing.T, in sampleSpace) {
	var text strings.Builder
	require.NoError(t, in.Get(bounded(t), s.Kept, &text))
	require.Equal(t, "frames", text.String())
	_, err := in.Cancel(bounded(t), intsNamed("keeping"))
	require.NoError(t, err)
	until(t, "the value has gone with its job", func() bool { return errors.Is(in.Get(bounded(t), s.Kept, io.Discard), shardline.ErrNoValue) })
}

// writeTag leaves a bag that requires one tag, with a job that was saved under another.
func writeTag(t *testing.T, in sampleSpace) {
	outJobs(t, in.Client, "tagged", 1)
	require.NoError(t, save(t, in.claimOne(t, "tagged", shardline.WithTag("v1")), "step 1").Release(bounded(t)))
	in.setBag(t, "tagged", shardline.BagSettings{RequireTag: new("v2")})
}

func checkTag(t *testing.T, in sampleSpace) {
	_, err := in.Claim(bounded(t), intsNamed("tagged"), shardline.WithTag("v1"))
	require.ErrorIs(t, err, shardline.ErrWrongTag)
	_, err = in.claimOne(t, "tagged", shardline.WithTag("v2")).Saved(bounded(t))
	require.ErrorContains(t, err, `saved with the tag "v1"`)
}

// claimWithCopies claims a job, or a second copy of one, for a worker that then goes.
func claimWithCopies(t *testing.T, in sampleSpace) wire.Reply {
	worker := dial(t, session.Config{Addrs: []string{in.Addr()}})
	lease := wire.Lease{Millis: uint64(time.Hour.Milliseconds()), SecondCopies: true}
	reply, err := worker.Call(bounded(t), &wire.Request{Op: wire.OpClaim, Space: in.raw.ID, Pattern: encode(t, intsNamed("copied")...), Lease: &lease, Offers: true})
	require.NoError(t, err)
	worker.HandOn(reply.Claims[0])
	require.NoError(t, worker.Close())
	return reply
}

// writeSecondCopy first finishes a job, since none is copied before some length is known.
func (s *sampleV6) writeSecondCopy(t *testing.T, in sampleSpace) {
	outJobs(t, in.Client, "copied", 2)
	in.call(t, wire.Request{Op: wire.OpFinish, Claim: &claimWithCopies(t, in).Claims[0]})
	s.Holder = claimWithCopies(t, in).Claims[0]
	second := claimWithCopies(t, in)
	require.True(t, second.Notes[0].IsSecondCopy)
	s.Copy = second.Claims[0]
}

func (s *sampleV6) checkSecondCopy(t *testing.T, in sampleSpace) {
	counts, err := in.Count(bounded(t), intsNamed("copied"))
	require.NoError(t, err)
	require.Equal(t, shardline.Counts{Claimed: 1}, counts)
	in.call(t, wire.Request{Op: wire.OpFinish, Claim: &s.Copy, Tuples: encode(t, "winner", 2)})
	_, err = in.raw.Call(bounded(t), wire.Request{Op: wire.OpFinish, Claim: &s.Holder, Tuples: encode(t, "winner", 1)})
	require.ErrorIs(t, err, shardline.ErrClaimLost)
	require.NoError(t, in.Wait(bounded(t), intsNamed("copied")))
	require.Equal(t, []int{2}, in.ints(t, "winner"))
}

// workOne writes one job, and runs a worker that takes this long for it.
func (in sampleSpace) workOne(t *testing.T, name string, length time.Duration, options ...shardline.Option) {
	outJobs(t, in.Client, name, 1)
	require.NoError(t, in.Work(bounded(t), intsNamed(name), func(context.Context, shardline.Tuple) (shardline.Effects, error) {
		time.Sleep(length)
		return shardline.Effects{}, nil
	}, append(options, shardline.UntilDone())...))
}

func writeStages(t *testing.T, in sampleSpace) {
	in.workOne(t, "first stage", 0)
	in.workOne(t, "second stage", 0, shardline.After(intsNamed("first stage")))
}

func checkStages(t *testing.T, in sampleSpace) {
	require.NoError(t, in.Wait(bounded(t), intsNamed("second stage")))
	require.ErrorIs(t, in.Wait(bounded(t), intsNamed("misspelt stage")), shardline.ErrNoJobs)
	outJobs(t, in.Client, "first stage", 1)
	_, err := in.claimOne(t, "first stage", shardline.WithTries(1)).Fail(bounded(t), "bad molecule")
	require.NoError(t, err)
	require.ErrorIs(t, in.Wait(bounded(t), intsNamed("second stage")), shardline.ErrParked)
}

const billedLength = 100 * time.Millisecond

func writeBill(t *testing.T, in sampleSpace) {
	in.workOne(t, "billed", billedLength)
	checkBill(t, in)
}

func checkBill(t *testing.T, in sampleSpace) {
	until(t, "the bill has the job's time", func() bool {
		bags, err := in.Bags(bounded(t))
		require.NoError(t, err)
		found, _ := bags.BillOf(in.raw.ID)
		return found.Times[bill.Finished] >= billedLength.Milliseconds()/2
	})
}

const sampleRate = 250.0

func writeRate(t *testing.T, in sampleSpace) {
	in.setBag(t, "paced", shardline.BagSettings{Rate: sampleRate})
	outJobs(t, in.Client, "paced", 1)
}

func checkRate(t *testing.T, in sampleSpace) {
	bag, err := in.Bag(bounded(t), intsNamed("paced"))
	require.NoError(t, err)
	require.Equal(t, sampleRate, bag.Rate)
	require.True(t, in.call(t, wire.Request{Op: wire.OpClaim, Pattern: encode(t, "paced", 0), Lease: &wire.Lease{}}).IsPaced)
}

// pauseEnd returns zero if the space has no timed pause.
func (in sampleSpace) pauseEnd(t *testing.T) int64 {
	spaces, err := in.Spaces(bounded(t))
	require.NoError(t, err)
	for _, space := range spaces {
		if space.Name == in.name {
			return space.PauseEnds[`("resting", ?int)`]
		}
	}
	return 0
}

func (s *sampleV6) writeTimedPause(t *testing.T, in sampleSpace) {
	outJobs(t, in.Client, "resting", 1)
	_, err := in.PauseFor(bounded(t), intsNamed("resting"), limits.Delay)
	require.NoError(t, err)
	s.PauseEnd = in.pauseEnd(t)
	require.NotZero(t, s.PauseEnd)
}

func (s *sampleV6) checkTimedPause(t *testing.T, in sampleSpace) {
	if time.Until(time.UnixMilli(s.PauseEnd)) < maxWait/2 { // The sample is old, so its pause must end.
		in.claimOne(t, "resting")
		return
	}
	require.Equal(t, s.PauseEnd, in.pauseEnd(t))
	require.True(t, in.call(t, wire.Request{Op: wire.OpRdp, Pattern: encode(t, "resting", 0)}).Paused)
}

func claimDeferred(t *testing.T, in sampleSpace) wire.Reply {
	return in.call(t, wire.Request{Op: wire.OpClaim, Pattern: encode(t, "deferred", 0), Lease: &wire.Lease{}})
}

func writeLater(t *testing.T, in sampleSpace) {
	outJobs(t, in.Client, "deferred", 1)
	in.call(t, wire.Request{Op: wire.OpRelease, Claim: &claimDeferred(t, in).Claims[0], IsLater: true, DelayMillis: 1})
	until(t, "the job is back", func() bool { return len(in.ints(t, "deferred")) == 1 })
}

func checkLater(t *testing.T, in sampleSpace) {
	require.Equal(t, []wire.Note{{Laters: 1}}, claimDeferred(t, in).Notes)
}

func writeDiscards(t *testing.T, in sampleSpace) {
	in.setBag(t, "capped", shardline.BagSettings{Keep: 3, Field: 1})
	outJobs(t, in.Client, "capped", 10)
}

func checkDiscards(t *testing.T, in sampleSpace) {
	reply := in.call(t, wire.Request{Op: wire.OpTop, Pattern: encode(t, intsNamed("capped")...), Field: 1, Max: 5})
	require.Equal(t, encode(t, 6), reply.BestDiscarded)
}

const indexedTuples = 5000

func writeIndex(t *testing.T, in sampleSpace) {
	outJobs(t, in.Client, "indexed", indexedTuples)
	requireHighest(t, in, indexedTuples-1)
}

func checkIndex(t *testing.T, in sampleSpace) {
	requireHighest(t, in, indexedTuples-1)
	_, err := in.In(bounded(t), shardline.Pattern{"indexed", indexedTuples - 1})
	require.NoError(t, err)
	requireHighest(t, in, indexedTuples-2)
}

func requireHighest(t *testing.T, in sampleSpace, want int64) {
	best, err := in.Top(bounded(t), intsNamed("indexed"), shardline.Ranking{Field: 1, Max: 1})
	require.NoError(t, err)
	require.Equal(t, []shardline.Tuple{{"indexed", want}}, best)
}

func writeCancel(t *testing.T, in sampleSpace) {
	outJobs(t, in.Client, "cancelled", 3)
	_, err := in.Cancel(bounded(t), shardline.Pattern{"cancelled", 1})
	require.NoError(t, err)
}

func checkCancel(t *testing.T, in sampleSpace) {
	require.Equal(t, []int{0, 2}, in.ints(t, "cancelled"))
}

func writeLoadedRows(t *testing.T, in sampleSpace) {
	_, err := in.load(bounded(t), t, "rows.csv", "smiles\nCCO\nCCN\nCCC\n", numberedRows)
	require.NoError(t, err)
}

func checkLoadedRows(t *testing.T, in sampleSpace) {
	_, err := in.load(bounded(t), t, "rows.csv", "smiles\nCCCl\nCCN\nCCBr\n", numberedRows)
	require.ErrorContains(t, err, "--again")
}
