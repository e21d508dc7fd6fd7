package backup_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// sampleV4 adds to a sample what cluster version 4 stores.
type sampleV4 struct {
	// Space has no quota. The one that has is named after it.
	Space string
	// Value has ValueBytes, and Deleted is gone. ValueOfJob waits for the finish of Claim.
	Value, Deleted, ValueOfJob, Claim string
	ValueBytes                        int
	// Cursor is that of a watch which has seen three tuples.
	Cursor string
	// LimitedBytes is the size of the space that has a quota.
	LimitedBytes int64
}

const limited = "-limited"

func (s *sampleV4) aspects() []aspect {
	return []aspect{
		{"leases of connections", writeConnectionLeases, checkConnectionLeases},
		{"wide bags", writeWideBags, checkWideBags},
		{"column blocks", writeColumns, checkColumns},
		{"large values", s.writeValues, s.checkValues},
		{"groups", writeGroups, checkGroups},
		{"a pause", writePause, checkPause},
		{"a quota and a share", s.writeQuota, s.checkQuota},
		{"a bag of the best", writeBest, checkBest},
		{"a history", writeHistory, checkHistory},
		{"ints beside floats", writeMixedNumbers, checkMixedNumbers},
		{"a watch", s.writeWatch, s.checkWatch},
	}
}

func writeSampleV4(t *testing.T, client *shardline.Client, space string) *sampleV4 {
	s := &sampleV4{Space: space, ValueBytes: 100}
	if strings.HasPrefix(space, "saved") { // One value of several pieces is enough, and keeps the folder small.
		s.ValueBytes += limits.PieceBytes
	}
	for _, suffix := range []string{"", limited} {
		_, err := client.CreateSpace(bounded(t), space+suffix, nil)
		require.NoError(t, err)
	}
	openSpace(t, client, space).write(t, s.aspects())
	return s
}

// claimAndLeave claims a job over one connection, moves to another and then ends that too.
func claimAndLeave(t *testing.T, in sampleSpace, job int, lease time.Duration) {
	hello := wire.Hello{Client: in.raw.ID<<8 + uint64(job), Number: 1}
	reply := sendAfter(t, in.Addr(), hello, &wire.Request{
		Op: wire.OpClaim, Seq: 1, Stamp: sampleStamp, Space: in.raw.ID, Pattern: encode(t, "leased", job), Lease: &wire.Lease{Millis: uint64(lease.Milliseconds())},
	})
	require.Len(t, reply.Claims, 1, reply.Message)
	hello.Number, hello.Claims = 2, reply.Claims
	require.NoError(t, sendAfter(t, in.Addr(), hello, &wire.Request{Op: wire.OpPing, Seq: 1}).Err())
}

func writeConnectionLeases(t *testing.T, in sampleSpace) {
	outJobs(t, in.Client, "leased", 2)
	claimAndLeave(t, in, 0, time.Hour)
	_, err := in.Claim(bounded(t), shardline.Pattern{"leased", 1}, shardline.WithLease(time.Second))
	require.NoError(t, err)
}

func checkConnectionLeases(t *testing.T, in sampleSpace) {
	back, err := in.In(bounded(t), shardline.Pattern{"leased", shardline.Int})
	require.NoError(t, err)
	require.EqualValues(t, 1, back.Int(1), "only the short lease runs out")
	require.Equal(t, 1, takeBack(t, in.Client, shardline.Pattern{"leased", 0}))
}

func intsNamed(name string) shardline.Pattern { return shardline.Pattern{name, shardline.Int} }

// ints returns the numbers of the (name, int) tuples, lowest first.
func (in sampleSpace) ints(t *testing.T, name string) (found []int) {
	for _, tuple := range scan(t, in.Client, intsNamed(name)...) {
		found = append(found, int(tuple.Int(1)))
	}
	slices.Sort(found)
	return found
}

func (in sampleSpace) setBag(t *testing.T, name string, settings shardline.BagSettings) shardline.BagInfo {
	bag, err := in.SetBag(bounded(t), intsNamed(name), settings)
	require.NoError(t, err)
	return bag
}

// outOnShard offers (name, shard) to that shard, as a client's hint does.
func (in sampleSpace) outOnShard(t *testing.T, name string, shard uint32) {
	in.call(t, wire.Request{Op: wire.OpOut, Tuples: encode(t, name, int(shard)), Attempt: &wire.Attempt{Number: 1, Shard: shard}})
}

// writeWideBags leaves a bag with a tuple on each shard, another whose parts are draining, and a sum away from its home.
func writeWideBags(t *testing.T, in sampleSpace) {
	wide := shardline.BagSettings{Width: shardline.Wide}
	for _, name := range []string{"wide", "draining"} {
		for _, shard := range in.setBag(t, name, wide).Shards {
			in.outOnShard(t, name, shard)
		}
	}
	in.setBag(t, "draining", shardline.BagSettings{Width: shardline.Ordered})
	in.outOnShard(t, "far sum", in.setBag(t, "far sum", wide).Shards[1])
	_, _, err := in.Update(bounded(t), shardline.Set(intsNamed("far sum"), shardline.Tuple{"far sum", 40}))
	require.NoError(t, err)
}

func checkWideBags(t *testing.T, in sampleSpace) {
	for name, draining := range map[string]int{"wide": 0, "draining": fixtureShards - 1} {
		bag, err := in.Bag(bounded(t), intsNamed(name))
		require.NoError(t, err)
		require.Len(t, bag.Shards, fixtureShards)
		require.Len(t, bag.Draining, draining)
		require.Equal(t, []int{0, 1, 2, 3}, in.ints(t, name))
		require.Len(t, takeAll(t, in.Client, intsNamed(name)), fixtureShards)
	}
	_, _, err := in.Update(bounded(t), shardline.Add(intsNamed("far sum"), 1, 2).OrCreate(shardline.Tuple{"far sum", 0}))
	require.NoError(t, err)
	require.Equal(t, []int{42}, in.ints(t, "far sum"))
}

const columnRows = 400

func anyRow(name string) shardline.Pattern {
	return shardline.Pattern{name, shardline.Int, shardline.Float, shardline.String, shardline.Bytes, shardline.Bool}
}

func rowsInColumns(name string) (rows []shardline.Tuple) {
	for n := range int64(columnRows) {
		rows = append(rows, shardline.Tuple{name, 1<<40 + n, float64(n) / 7, strings.Repeat("C", int(n%5)), []byte{byte(n)}, n%3 == 0})
	}
	return rows
}

// takeColumns gets the same answer however often it is called.
func takeColumns(t *testing.T, in sampleSpace) {
	taken, err := in.InMany(bounded(t), anyRow("gone"), columnRows, shardline.WithID("columns"))
	require.NoError(t, err)
	require.Equal(t, rowsInColumns("gone"), taken)
}

// writeColumns takes from a bag of its own, since a block that has lost tuples is saved as rows.
func writeColumns(t *testing.T, in sampleSpace) {
	for _, name := range []string{"gone", "kept"} {
		require.NoError(t, in.OutMany(bounded(t), rowsInColumns(name)))
	}
	takeColumns(t, in)
}

func checkColumns(t *testing.T, in sampleSpace) {
	takeColumns(t, in)
	page := in.call(t, wire.Request{Op: wire.OpScan, Pattern: encode(t, anyRow("kept")...), Columns: true})
	require.True(t, tuple.StartsWithColumns(page.Tuples))
	require.Equal(t, rowsInColumns("kept"), scan(t, in.Client, anyRow("kept")...))
}

func valueOfSize(size int) string { return strings.Repeat("atom ", size)[:size] }

func (s *sampleV4) writeValues(t *testing.T, in sampleSpace) {
	put := func(put func(context.Context, io.Reader) (string, error), text string) string {
		ref, err := put(bounded(t), strings.NewReader(text))
		require.NoError(t, err)
		return ref
	}
	outJobs(t, in.Client, "posing", 1)
	claim, err := in.Claim(bounded(t), intsNamed("posing"), longLease...)
	require.NoError(t, err)
	s.Value, s.Deleted = put(in.Put, valueOfSize(s.ValueBytes)), put(in.Put, "deleted")
	s.ValueOfJob, s.Claim = put(claim.Put, "pose"), claim.ID()
	_, err = in.DeleteValue(bounded(t), s.Deleted)
	require.NoError(t, err)
}

func (s *sampleV4) checkValues(t *testing.T, in sampleSpace) {
	for _, ref := range []string{s.Deleted, s.ValueOfJob} {
		require.ErrorIs(t, in.Get(bounded(t), ref, io.Discard), shardline.ErrNoValue)
	}
	claim, err := in.ResumeClaim(s.Claim)
	require.NoError(t, err)
	require.NoError(t, claim.Finish(bounded(t), shardline.Effects{}))
	found := map[string]string{}
	for value, err := range in.Values(bounded(t)) {
		require.NoError(t, err)
		var text strings.Builder
		require.NoError(t, in.Get(bounded(t), value.Ref, &text))
		found[value.Ref] = text.String()
	}
	require.Equal(t, map[string]string{s.Value: valueOfSize(s.ValueBytes), s.ValueOfJob: "pose"}, found)
}

// writeGroups leaves a group with a finished, a parked and a waiting member.
func writeGroups(t *testing.T, in sampleSpace) {
	members := []shardline.Tuple{{"member", 0}, {"member", 1}, {"member", 2}}
	require.NoError(t, in.OutGroup(bounded(t), shardline.Group{Members: members, Then: shardline.Tuple{"last", 7}, AllowParked: true}))
	finishMember(t, in, 0)
	claim, err := in.Claim(bounded(t), shardline.Pattern{"member", 1}, shardline.WithTries(1))
	require.NoError(t, err)
	_, err = claim.Fail(bounded(t), "bad molecule")
	require.NoError(t, err)
}

func finishMember(t *testing.T, in sampleSpace, number int) {
	claim, err := in.Claim(bounded(t), shardline.Pattern{"member", number})
	require.NoError(t, err)
	require.NoError(t, claim.Finish(bounded(t), shardline.Effects{}))
}

func checkGroups(t *testing.T, in sampleSpace) {
	counts, err := in.Count(bounded(t), intsNamed("last"))
	require.NoError(t, err)
	require.Equal(t, shardline.Counts{Claimed: 1, Delayed: 1}, counts)
	finishMember(t, in, 2)
	_, err = in.Rd(bounded(t), intsNamed("last"))
	require.NoError(t, err)
	require.Equal(t, []int{7}, in.ints(t, "last"))
}

func writePause(t *testing.T, in sampleSpace) {
	outJobs(t, in.Client, "paused", 1)
	_, err := in.Pause(bounded(t), intsNamed("paused"))
	require.NoError(t, err)
}

func checkPause(t *testing.T, in sampleSpace) {
	// With patience, a claim times out only once its shard has said that it has no job to give.
	claim := wire.Request{Op: wire.OpClaim, Pattern: encode(t, "paused", 0), Lease: &wire.Lease{}, Offers: true, PatienceMillis: 1}
	_, err := in.raw.Call(bounded(t), claim)
	require.ErrorIs(t, err, shardline.ErrTimeout)
	_, err = in.Unpause(bounded(t), intsNamed("paused"))
	require.NoError(t, err)
	require.Len(t, claimAll(t, in.Client, intsNamed("paused"), 1), 1)
}

const sampleQuota, sampleShare = 1000, 7

func (s *sampleV4) usage(t *testing.T, in sampleSpace) (found shardline.SpaceInfo) {
	until(t, "every shard has counted", func() bool {
		spaces, err := in.Usage(bounded(t))
		require.NoError(t, err)
		found = spaces[slices.IndexFunc(spaces, func(each shardline.SpaceInfo) bool { return each.Name == s.Space+limited })]
		return !found.AtLeast
	})
	return found
}

func (s *sampleV4) writeQuota(t *testing.T, in sampleSpace) {
	require.NoError(t, in.Space(s.Space+limited).Out(bounded(t), shardline.Tuple{"filler", valueOfSize(2 * sampleQuota)}))
	_, err := in.SetSpace(bounded(t), s.Space+limited, shardline.SpaceSettings{MaxBytes: new(int64(sampleQuota)), Share: new(sampleShare)})
	require.NoError(t, err)
	s.LimitedBytes = *s.usage(t, in).Bytes
	require.Greater(t, s.LimitedBytes, int64(sampleQuota))
}

func (s *sampleV4) checkQuota(t *testing.T, in sampleSpace) {
	space := s.usage(t, in)
	require.Equal(t, []int64{sampleQuota, sampleShare, s.LimitedBytes}, []int64{space.MaxBytes, int64(space.Share), *space.Bytes})
	require.ErrorIs(t, in.Space(space.Name).Out(bounded(t), shardline.Tuple{"filler", ""}), shardline.ErrDiskFull, "the filler's shard knows its own size")
}

func writeBest(t *testing.T, in sampleSpace) {
	in.setBag(t, "best", shardline.BagSettings{Keep: 3, Field: 1})
	outJobs(t, in.Client, "best", 10)
}

func checkBest(t *testing.T, in sampleSpace) {
	require.Equal(t, []int{7, 8, 9}, in.ints(t, "best"))
	require.NoError(t, in.OutMany(bounded(t), []shardline.Tuple{{"best", 6}, {"best", 20}}))
	require.Equal(t, []int{8, 9, 20}, in.ints(t, "best"))
}

func writeHistory(t *testing.T, in sampleSpace) {
	outJobs(t, in.Client, "recorded", 1)
	require.NoError(t, in.Work(bounded(t), intsNamed("recorded"), func(ctx context.Context, _ shardline.Tuple) (shardline.Effects, error) {
		if shardline.ClaimOf(ctx).Failures == 0 {
			return shardline.Effects{}, errors.New("try again")
		}
		return shardline.Effects{}, nil
	}, shardline.WithRecord(), shardline.UntilDone()))
}

func checkHistory(t *testing.T, in sampleSpace) {
	found := map[int]string{}
	for try, err := range in.History(bounded(t), intsNamed("recorded")) {
		require.NoError(t, err)
		found[try.Number] += try.Ending
	}
	require.Equal(t, map[int]string{1: "failed", 2: "finished"}, found)
}

// applyRule makes the update that `work --add` or `--keep-max` makes of a result.
func applyRule(t *testing.T, in sampleSpace, kind wire.UpdateKind, fields ...any) {
	outJobs(t, in.Client, "ruled", 1)
	claimed := in.call(t, wire.Request{Op: wire.OpClaim, Pattern: encode(t, "ruled", 0), Lease: &wire.Lease{}})
	result := tuple.Fields(encode(t, fields...), nil)
	update := rule.Update(kind, len(fields)-1, result)
	update.Numbers = rule.Numbers(result)
	in.call(t, wire.Request{Op: wire.OpFinish, Claim: &claimed.Claims[0], Updates: []wire.Update{update}})
	require.NoError(t, in.Wait(bounded(t), intsNamed("ruled")))
}

func writeMixedNumbers(t *testing.T, in sampleSpace) {
	for _, number := range []any{1, 2.5} {
		applyRule(t, in, wire.Add, "mixed sum", number)
		applyRule(t, in, wire.KeepMax, "mixed best", number)
	}
}

func checkMixedNumbers(t *testing.T, in sampleSpace) {
	applyRule(t, in, wire.Add, "mixed sum", 2)
	applyRule(t, in, wire.KeepMax, "mixed best", 2)
	require.Equal(t, []shardline.Tuple{{"mixed sum", 5.5}}, scan(t, in.Client, "mixed sum", shardline.Any))
	require.Equal(t, []shardline.Tuple{{"mixed best", 2.5}}, scan(t, in.Client, "mixed best", shardline.Any))
}

// writeWatch gives the tuples that a watch has seen another priority, and so new numbers.
func (s *sampleV4) writeWatch(t *testing.T, in sampleSpace) {
	outJobs(t, in.Client, "watched", 3)
	watch := in.Watch(intsNamed("watched"), "")
	for range 3 {
		_, err := watch.Next(bounded(t))
		require.NoError(t, err)
	}
	s.Cursor = watch.Cursor()
	_, err := in.Move(bounded(t), intsNamed("watched"), shardline.WithPriority(5))
	require.NoError(t, err)
}

func (s *sampleV4) checkWatch(t *testing.T, in sampleSpace) {
	require.NoError(t, in.Out(bounded(t), shardline.Tuple{"watched", 3}, shardline.WithPriority(5)))
	next, err := in.Watch(intsNamed("watched"), s.Cursor).Next(bounded(t))
	require.NoError(t, err)
	require.EqualValues(t, 3, next.Int(1))
}
