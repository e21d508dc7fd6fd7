package backup_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/server/auth"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/loader"
)

// sampleV3 adds to a sample what cluster version 3 stores.
type sampleV3 struct {
	// Space is plain, and the sample's other spaces have its name with a suffix.
	Space string
	// Claim is in force, and was made by a named request.
	Claim string
}

// The suffixes of a sampleV3's other spaces.
const movedTo, crowded, heldBack = "-target", "-crowded", "-held"

// aspect is one thing that a sample holds.
type aspect struct {
	name         string
	write, check func(t *testing.T, in sampleSpace)
}

// sampleSpace is one space, through the library and without it.
type sampleSpace struct {
	*shardline.Client
	name string
	raw  bulk.Space
}

func (s *sampleV3) aspects() []aspect {
	return []aspect{
		{"undone takes", writeUndos, checkUndos},
		{"a timed-out name", writeTimedOutName, checkTimedOutName},
		{"long first fields", writeLongNames, checkLongNames},
		{"a passed-over job", writePassedOver, checkPassedOver},
		{"a parked sum", writeParkedSum, checkParkedSum},
		{"replaced tuples", writeReplaced, checkReplaced},
		{"named requests", s.writeNamed, s.checkNamed},
		{"past jobs", writePast, checkPast},
		{"lost tallies", s.writeLostTallies, s.checkLostTallies},
		{"a load by its values", writeLoadByValues, checkLoadByValues},
		{"moved numbers", s.writeMovedNumbers, s.checkMovedNumbers},
		{"a nameless load", s.writeNamelessLoad, s.checkNamelessLoad},
		{"a dated revocation", s.writeRevocation, s.checkRevocation},
	}
}

func writeSampleV3(t *testing.T, client *shardline.Client, space string) *sampleV3 {
	s := &sampleV3{Space: space}
	for _, suffix := range []string{"", movedTo, crowded, heldBack} {
		_, err := client.CreateSpace(bounded(t), space+suffix, nil)
		require.NoError(t, err)
	}
	openSpace(t, client, space).write(t, s.aspects())
	return s
}

func openSpace(t *testing.T, client *shardline.Client, name string) sampleSpace {
	return sampleSpace{client.Space(name), name, rawSpace(t, client, name)}
}

func (in sampleSpace) write(t *testing.T, aspects []aspect) {
	for _, a := range aspects {
		a.write(t, in)
	}
}

// check requires each aspect, and then works on it. It can be called once.
func (in sampleSpace) check(t *testing.T, aspects []aspect) {
	for _, a := range aspects {
		t.Run(in.name+" has "+a.name, func(t *testing.T) { a.check(t, in) })
	}
}

func (in sampleSpace) call(t *testing.T, request wire.Request) wire.Reply {
	reply, err := in.raw.Call(bounded(t), request)
	require.NoError(t, err)
	return reply
}

// resend sends a request as a client that outlives the cluster does, with the slot and number that it has.
func (in sampleSpace) resend(t *testing.T, request wire.Request) *wire.Reply {
	request.Space, request.Stamp = in.raw.ID, sampleStamp
	return sendAs(t, in.Addr(), in.raw.ID, &request)
}

// The slots of the client that resend plays.
const undoneSlot, undoableSlot, overtakenSlot, timedOutSlot, passOverSlot = 0, 1, 2, 3, 4

const sampleStamp = 1

// takeAndUndo returns a take of up to three tuples, and the undo that leaves it `kept` of them.
func takeAndUndo(t *testing.T, slot uint32, kept uint32, pattern ...any) (take, undo wire.Request) {
	encoded := encode(t, pattern...)
	return wire.Request{Op: wire.OpInp, Slot: slot, Seq: 1, Pattern: encoded, Max: 3},
		wire.Request{Op: wire.OpUndo, Slot: slot, Seq: 2, Pattern: encoded, Kept: kept}
}

// largeAnswer goes on a shelf when its take's record is spilled.
var largeAnswer = shardline.Tuple{"undoable", strings.Repeat("large ", 100)}

// writeUndos leaves a take that is partly undone, one that can still be, and an undo that has overtaken its take.
func writeUndos(t *testing.T, in sampleSpace) {
	outJobs(t, in.Client, "undone", 3, shardline.WithPriority(6))
	for n := range 3 {
		claim, err := in.Claim(bounded(t), shardline.Pattern{"undone", n}, longLease...)
		require.NoError(t, err)
		_, err = claim.Fail(bounded(t), "try again")
		require.NoError(t, err)
	}
	until(t, "the failed jobs are back", func() bool { return len(scan(t, in.Client, "undone", shardline.Int)) == 3 })
	take, undo := takeAndUndo(t, undoneSlot, 1, "undone", shardline.Int)
	taken := in.resend(t, take)
	require.EqualValues(t, 3, taken.Count)
	first, _ := tuple.Cut(taken.Tuples)
	require.Equal(t, encode(t, "undone", 0), first)
	require.EqualValues(t, 2, in.resend(t, undo).Count)

	require.NoError(t, in.OutMany(bounded(t), []shardline.Tuple{largeAnswer, {"overtaken"}}))
	take, _ = takeAndUndo(t, undoableSlot, 0, "undoable", shardline.String)
	require.EqualValues(t, 1, in.resend(t, take).Count)
	_, undo = takeAndUndo(t, overtakenSlot, 0, "overtaken")
	require.NoError(t, in.resend(t, undo).Err())
}

func checkUndos(t *testing.T, in sampleSpace) {
	take, undo := takeAndUndo(t, undoneSlot, 1, "undone", shardline.Int)
	require.EqualValues(t, 2, in.resend(t, undo).Count)
	require.ErrorIs(t, in.resend(t, take).Err(), shardline.ErrOutcomeUnknown)
	require.Equal(t, [][3]int{{1, 6, 1}, {2, 6, 1}}, claimAll(t, in.Client, shardline.Pattern{"undone", shardline.Int}, 2))

	take, undo = takeAndUndo(t, undoableSlot, 0, "undoable", shardline.String)
	require.Empty(t, scan(t, in.Client, "undoable", shardline.String))
	require.Equal(t, encode(t, largeAnswer...), in.resend(t, take).Tuples)
	require.EqualValues(t, 1, in.resend(t, undo).Count)
	require.Equal(t, []shardline.Tuple{largeAnswer}, scan(t, in.Client, "undoable", shardline.String))

	take, _ = takeAndUndo(t, overtakenSlot, 0, "overtaken")
	require.ErrorIs(t, in.resend(t, take).Err(), shardline.ErrOutcomeUnknown)
	require.Len(t, scan(t, in.Client, "overtaken"), 1)
}

func namedOpenTake(t *testing.T) wire.Request {
	return wire.Request{Op: wire.OpIn, Slot: timedOutSlot, Seq: 1, Name: "timed out", Pattern: encode(t, shardline.String, true)}
}

func writeTimedOutName(t *testing.T, in sampleSpace) {
	take := namedOpenTake(t)
	take.Cancel = true
	require.ErrorIs(t, in.resend(t, take).Err(), shardline.ErrTimeout)
	require.NoError(t, in.Out(bounded(t), shardline.Tuple{"too late", true}))
}

// checkTimedOutName requires that a late copy takes nothing, and that the name is open to a new request.
func checkTimedOutName(t *testing.T, in sampleSpace) {
	take := namedOpenTake(t)
	require.ErrorIs(t, in.resend(t, take).Err(), shardline.ErrTimeout)
	require.Len(t, scan(t, in.Client, "too late", true), 1)
	taken, err := in.In(bounded(t), shardline.Pattern{shardline.String, true}, shardline.WithID(take.Name))
	require.NoError(t, err)
	require.Equal(t, shardline.Tuple{"too late", true}, taken)
}

// longNames are enough for some to share a shard, where only labels tell them apart.
const longNames = 12

func longNamed(n int) shardline.Tuple {
	return shardline.Tuple{fmt.Sprint(strings.Repeat("C", 1100), n), int64(n), []byte("long")}
}

// writeLongNames stores the even ones, and takes the first of those.
func writeLongNames(t *testing.T, in sampleSpace) {
	for n := 0; n < longNames; n += 2 {
		require.NoError(t, in.Out(bounded(t), longNamed(n)))
	}
	_, err := in.In(bounded(t), shardline.Pattern(longNamed(0)))
	require.NoError(t, err)
}

func checkLongNames(t *testing.T, in sampleSpace) {
	var want []shardline.Tuple
	for n := 1; n < longNames; n++ {
		if want = append(want, longNamed(n)); n%2 == 1 {
			require.NoError(t, in.Out(bounded(t), longNamed(n)))
		}
	}
	require.ElementsMatch(t, want, scan(t, in.Client, shardline.String, shardline.Int, shardline.Bytes))
	for _, one := range want {
		require.Equal(t, []shardline.Tuple{one}, scan(t, in.Client, one[0], shardline.Int, shardline.Bytes))
	}
}

const sampleStreak = 7

func writePassedOver(t *testing.T, in sampleSpace) {
	require.NoError(t, in.Out(bounded(t), shardline.Tuple{"passed over"}))
	claimed := in.call(t, wire.Request{Op: wire.OpClaim, Pattern: encode(t, "passed over"), Lease: &wire.Lease{Millis: uint64(time.Hour.Milliseconds()), Detached: true}})
	require.NoError(t, in.resend(t, wire.Request{Op: wire.OpRelease, Slot: passOverSlot, Seq: 1, Claim: &claimed.Claims[0], Streak: sampleStreak}).Err())
}

func checkPassedOver(t *testing.T, in sampleSpace) {
	claimed := in.call(t, wire.Request{Op: wire.OpClaim, Pattern: encode(t, "passed over")})
	require.Equal(t, []wire.Note{{Streak: sampleStreak, PassedOver: sampleStamp}}, claimed.Notes)
}

var sums = shardline.Pattern{"sum", shardline.Int}

func addToSum(delta int64) shardline.Update {
	return shardline.Add(sums, 1, delta).OrCreate(shardline.Tuple{"sum", 0})
}

func (in sampleSpace) finishOne(t *testing.T, job shardline.Tuple, by shardline.Pattern, updates ...shardline.Update) {
	require.NoError(t, in.Out(bounded(t), job))
	claim, err := in.Claim(bounded(t), by, longLease...)
	require.NoError(t, err)
	require.NoError(t, claim.Finish(bounded(t), shardline.Effects{Updates: updates}))
}

func writeParkedSum(t *testing.T, in sampleSpace) {
	for _, delta := range []int64{math.MaxInt64, 1, 2} {
		in.finishOne(t, shardline.Tuple{"term"}, shardline.Pattern{"term"}, addToSum(delta))
	}
}

func checkParkedSum(t *testing.T, in sampleSpace) {
	_, _, err := in.Update(bounded(t), addToSum(3))
	require.ErrorIs(t, err, shardline.ErrOverflow)
	require.Empty(t, scan(t, in.Client, sums...))
	var parts []int64
	for part, err := range in.ScanParked(bounded(t), sums) {
		require.NoError(t, err)
		parts = append(parts, part.Tuple.Int(1))
	}
	require.Equal(t, []int64{math.MaxInt64, 1, 2}, parts)
}

// writeReplaced fills the ledger's counts of updates and moves, which only a scan across leaders reads.
func writeReplaced(t *testing.T, in sampleSpace) {
	outJobs(t, in.Client, "replaced", 3)
	_, _, err := in.Update(bounded(t), shardline.Add(shardline.Pattern{"replaced", shardline.Where(shardline.Int).Ge(2)}, 1, 5))
	require.NoError(t, err)
	_, err = in.Move(bounded(t), shardline.Pattern{"replaced", 1}, shardline.WithPriority(3))
	require.NoError(t, err)
}

func checkReplaced(t *testing.T, in sampleSpace) {
	require.Equal(t, [][3]int{{1, 3}, {0, 0}, {7, 0}}, claimAll(t, in.Client, shardline.Pattern{"replaced", shardline.Int}, 3))
}

// makeNamed makes the requests whose digests version 3 has changed, and returns the claim's ID.
func (s *sampleV3) makeNamed(t *testing.T, in sampleSpace) string {
	move := wire.Request{Op: wire.OpMove, Name: "move", Pattern: encode(t, "shipped", shardline.Int), Max: 2, ToSpace: openSpace(t, in.Client, s.Space+movedTo).raw.ID}
	require.EqualValues(t, 2, in.call(t, move).Count)
	claim, err := in.Claim(bounded(t), shardline.Pattern{"leased", shardline.Int}, append(longLease, shardline.WithID("claim"))...)
	require.NoError(t, err)
	return claim.ID()
}

func (s *sampleV3) writeNamed(t *testing.T, in sampleSpace) {
	outJobs(t, in.Client, "shipped", 5)
	outJobs(t, in.Client, "leased", 2)
	s.Claim = s.makeNamed(t, in)
}

func (s *sampleV3) checkNamed(t *testing.T, in sampleSpace) {
	require.Equal(t, s.Claim, s.makeNamed(t, in))
	require.Len(t, scan(t, in.Client, "shipped", shardline.Int), 3)
	require.Len(t, scan(t, in.Space(s.Space+movedTo), "shipped", shardline.Int), 2)
	_, err := in.Claim(bounded(t), shardline.Pattern{"leased", shardline.Int}, shardline.Detached(), shardline.WithID("claim"))
	require.ErrorIs(t, err, shardline.ErrIDMismatch)
}

var claimingPattern = shardline.Pattern{"past", "kinase", shardline.Where(shardline.Int).Ge(1)}

func writePast(t *testing.T, in sampleSpace) {
	in.finishOne(t, shardline.Tuple{"past", "kinase", 1}, claimingPattern)
}

func (in sampleSpace) past(t *testing.T, pattern ...any) uint8 {
	return in.call(t, wire.Request{Op: wire.OpCount, Pattern: encode(t, pattern...)}).Past
}

func checkPast(t *testing.T, in sampleSpace) {
	require.Equal(t, wire.PastSome, in.past(t, claimingPattern...))
	require.Equal(t, wire.PastSome, in.past(t, "past", shardline.String, shardline.Int))
	require.NotEqual(t, wire.PastNone, in.past(t, "past", "kinase", shardline.Int))
	require.NotEqual(t, wire.PastSome, in.past(t, "past", "protease", shardline.Int))
	require.Equal(t, wire.PastNone, in.past(t, "future", shardline.String, shardline.Int))
	require.Equal(t, wire.PastUnknown, in.past(t, "shipped", shardline.Where(shardline.Int).Ge(5)), "moved tuples are tallied")
}

// crowdingJobs have more bags than a shard keeps counts for.
const crowdingJobs = 1025

// crowding returns jobs that each have a bag of their own, all on one shard.
func (in sampleSpace) crowding(t *testing.T, count int) (jobs []shardline.Tuple) {
	placement := tuple.Placement{Space: in.raw.ID, Shards: fixtureShards}
	for n := 0; len(jobs) < count; n++ {
		if shards, _ := placement.Candidates(tuple.MustParsePattern(encode(t, fmt.Sprint(n)))); shards[0] == 0 {
			jobs = append(jobs, shardline.Tuple{fmt.Sprint(n)})
		}
	}
	return jobs
}

func (s *sampleV3) writeLostTallies(t *testing.T, in sampleSpace) {
	in = openSpace(t, in.Client, s.Space+crowded)
	require.NoError(t, in.OutMany(bounded(t), in.crowding(t, crowdingJobs)))
	for left := crowdingJobs; left > 0; {
		claims, err := in.ClaimMany(bounded(t), shardline.Pattern{shardline.String}, 512, longLease...)
		require.NoError(t, err)
		require.NoError(t, in.FinishMany(bounded(t), claims, shardline.Effects{}))
		left -= len(claims)
	}
}

func (s *sampleV3) checkLostTallies(t *testing.T, in sampleSpace) {
	in = openSpace(t, in.Client, s.Space+crowded)
	jobs := in.crowding(t, crowdingJobs+1)
	for _, job := range jobs[:crowdingJobs] {
		require.NotEqual(t, wire.PastNone, in.past(t, job...))
	}
	require.NotEqual(t, wire.PastSome, in.past(t, jobs[crowdingJobs]...))
}

func (in sampleSpace) load(ctx context.Context, t *testing.T, file, text string, options loader.Options) ([]loader.Result, error) {
	path := filepath.Join(t.TempDir(), file)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	options.Header = new(true)
	return loader.Load(ctx, in.raw, []string{path}, options)
}

// writeLoadByValues loads rows without numbers, the last of which has no line end.
func writeLoadByValues(t *testing.T, in sampleSpace) {
	_, err := in.load(bounded(t), t, "scores.csv", "smiles,score\nCCO,1234.50\nCCN,-7.250", loader.Options{As: "score"})
	require.NoError(t, err)
}

func checkLoadByValues(t *testing.T, in sampleSpace) {
	results, err := in.load(bounded(t), t, "saved again.csv", "smiles,score\nCCO,1234.5\nCCN,-7.25\nCCC,0.5\n", loader.Options{As: "score"})
	require.NoError(t, err)
	require.EqualValues(t, 2, results[0].Earlier)
	want := []shardline.Tuple{{"score", "CCO", 1234.5}, {"score", "CCN", -7.25}, {"score", "CCC", 0.5}}
	require.Equal(t, want, scan(t, in.Client, "score", shardline.String, shardline.Float))
}

var numberedRows = loader.Options{As: "row", Number: true}

func (s *sampleV3) writeMovedNumbers(t *testing.T, in sampleSpace) {
	_, err := in.load(bounded(t), t, "rows.csv", "smiles\nCCO\nCCN\n", numberedRows)
	require.NoError(t, err)
	_, err = in.Move(bounded(t), loadedRows, shardline.ToSpace(s.Space+movedTo))
	require.NoError(t, err)
}

// checkMovedNumbers requires that the target knows of the numbers, even once their jobs are gone.
func (s *sampleV3) checkMovedNumbers(t *testing.T, in sampleSpace) {
	target := openSpace(t, in.Client, s.Space+movedTo)
	require.True(t, target.call(t, wire.Request{Op: wire.OpMove, Pattern: encode(t, loadedRows...), ToSpace: in.raw.ID, StopAtLoads: true}).FromLoad)
	require.Equal(t, []shardline.Tuple{{"row", int64(0), "CCO"}, {"row", int64(1), "CCN"}}, takeAll(t, target.Client, loadedRows))
	_, err := target.load(bounded(t), t, "more.csv", "smiles\nCCCl\n", numberedRows)
	require.NoError(t, err)
	require.Equal(t, []shardline.Tuple{{"row", int64(2), "CCCl"}}, scan(t, target.Client, loadedRows...))
}

// writeNamelessLoad interrupts a load before it has read its name.
func (s *sampleV3) writeNamelessLoad(t *testing.T, in sampleSpace) {
	ctx, interrupt := context.WithCancel(bounded(t))
	defer interrupt()
	_, err := openSpace(t, in.Client, s.Space+heldBack).load(ctx, t, "ligands.csv", "kind,smiles\nligand,CCO\nligand,CCN\n", loader.Options{
		Progress: func(string, int64) io.WriteCloser {
			interrupt()
			return stageEnd(func() {})
		},
	})
	require.Error(t, err)
}

func (s *sampleV3) checkNamelessLoad(t *testing.T, in sampleSpace) {
	pending, err := loader.ListPending(bounded(t), openSpace(t, in.Client, s.Space+heldBack).raw)
	require.NoError(t, err)
	require.Len(t, pending, 1)
	require.Equal(t, admin.AnyName, pending[0].As)
}

func (s *sampleV3) revocation() auth.Record {
	return auth.Record{Grant: auth.Grant{Name: s.Space}, HidesUntil: 1_700_000_000_123_456_789}
}

func (s *sampleV3) writeRevocation(t *testing.T, in sampleSpace) {
	setting := s.revocation().Setting()
	require.NoError(t, in.Admin(bounded(t), admin.PutSetting, admin.SettingChange{Setting: setting, Given: []admin.Setting{{Key: setting.Key}}}, nil))
	// This change is logged too, and must be refused again when the log is replayed.
	late := admin.SettingChange{Setting: admin.Setting{Key: setting.Key, Value: "{}"}, Given: []admin.Setting{{Key: setting.Key}}}
	require.ErrorIs(t, in.Admin(bounded(t), admin.PutSetting, late, nil), shardline.ErrExists)
}

func (s *sampleV3) checkRevocation(t *testing.T, in sampleSpace) {
	var settings []admin.Setting
	require.NoError(t, in.Admin(bounded(t), admin.ListSettings, nil, &settings))
	require.Contains(t, auth.Records(settings), s.revocation())
}

// stageEnd stands in for a progress bar, and is called when its stage of a load ends.
type stageEnd func()

func (stageEnd) Write(p []byte) (int, error) { return len(p), nil }
func (f stageEnd) Close() error              { f(); return nil }
