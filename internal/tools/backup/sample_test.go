package backup_test

import (
	"bufio"
	"fmt"
	"math"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// sample is a little of all that a cluster stores. Released fixtures hold samples, so
// what check expects must stay true of them: add to it under a new field.
type sample struct {
	// Space is keyed. It also names the sample's tuples in the default space.
	Space string
	// Held is a claim in force, and Finished one that a named request ended.
	Held, Finished string
	// Poses is how many results of each of poseKinds one finish wrote: enough to be compressed.
	Poses int
}

const poseKinds = 4

const sampleRows = 1500 // more than one block of a bag

var (
	everyType = []shardline.Tuple{
		{"type", int64(0)}, {"type", int64(math.MinInt64)}, {"type", int64(math.MaxInt64)},
		{"type", -7.5}, {"type", math.Inf(1)}, {"type", ""}, {"type", "naïve ☃"}, {"type", strings.Repeat("long ", 5000)},
		{"type", []byte{0, 255}}, {"type", true}, {"type", false},
	}
	hits      = shardline.Pattern{"hits", shardline.Int}
	longLease = []shardline.Option{shardline.Detached(), shardline.WithLease(time.Hour)}
)

func writeSample(t *testing.T, client *shardline.Client, space string) sample {
	s, ctx := sample{Space: space}, bounded(t)
	_, err := client.CreateSpace(ctx, space, map[string]int{"job": 1})
	require.NoError(t, err)
	_, err = client.CreateSpace(ctx, space+"-dropped", nil)
	require.NoError(t, err)
	require.NoError(t, client.Space(space+"-dropped").Out(ctx, shardline.Tuple{"gone"}))
	require.NoError(t, client.DropSpace(ctx, space+"-dropped"))
	require.NoError(t, client.Admin(ctx, admin.PutSetting, admin.Setting{Key: space, Value: "kept"}, nil))

	var rows []shardline.Tuple
	for i := range sampleRows {
		rows = append(rows, shardline.Tuple{space, i})
	}
	require.NoError(t, client.OutMany(ctx, rows))
	_, err = client.In(ctx, shardline.Pattern{space, 7})
	require.NoError(t, err)

	keyed := client.Space(space)
	require.NoError(t, keyed.OutMany(ctx, everyType))
	claim := func(job int, options ...shardline.Option) *shardline.Claim {
		c, err := keyed.Claim(ctx, shardline.Pattern{"job", job}, append(options, longLease...)...)
		require.NoError(t, err)
		return c
	}
	for job := range 10 {
		require.NoError(t, keyed.Out(ctx, shardline.Tuple{"job", job}))
	}
	s.Held, s.Finished = claim(0, shardline.WithID("claim")).ID(), claim(1).ID()
	_, err = claim(2, shardline.WithTries(1)).Fail(ctx, "bad molecule")
	require.NoError(t, err)
	_, err = claim(3).Fail(ctx, "try again")
	require.NoError(t, err)
	s.makeRequests(t, keyed)

	require.NoError(t, keyed.Out(ctx, shardline.Tuple{"job", 10}))
	s.Poses = 22
	var poses []shardline.Tuple
	for kind := range poseKinds {
		poses = append(poses, s.poses(kind)...)
	}
	require.NoError(t, claim(10).Finish(ctx, shardline.Effects{Outs: poses}))
	return s
}

func (s sample) poses(kind int) (poses []shardline.Tuple) {
	for i := range int64(s.Poses) {
		poses = append(poses, shardline.Tuple{fmt.Sprint("pose", kind), i, float64(i) / 3, s.Space})
	}
	return poses
}

// makeRequests has the same effect and gets the same answers however often it is called.
func (s sample) makeRequests(t *testing.T, keyed *shardline.Client) {
	ctx := bounded(t)
	require.NoError(t, keyed.OutMany(ctx, []shardline.Tuple{{"ticket", 1.5}, {"spare", 1}}, shardline.WithID("out")))
	taken, err := keyed.In(ctx, shardline.Pattern{shardline.String, 1.5}, shardline.WithID("open take"))
	require.NoError(t, err)
	require.Equal(t, shardline.Tuple{"ticket", 1.5}, taken)
	for i := range int64(2) {
		sum, _, err := keyed.Update(ctx, shardline.Add(hits, 1, 5).OrCreate(shardline.Tuple{"hits", 0}), shardline.WithID(fmt.Sprint("add ", i)))
		require.NoError(t, err)
		require.Equal(t, shardline.Tuple{"hits", 5 + 5*i}, sum)
	}
	finished, err := keyed.ResumeClaim(s.Finished)
	require.NoError(t, err)
	effects := shardline.Effects{Outs: []shardline.Tuple{{"result", 1}, {"score", 1}, {"log", 1}}}
	require.NoError(t, finished.Finish(ctx, effects, shardline.WithID("finish")))
	s.libraryOut(t, keyed)
}

// libraryOut sends an unnamed request as one client's first, as a library does when it retries.
func (s sample) libraryOut(t *testing.T, keyed *shardline.Client) {
	space := s.find(t, keyed)
	out := &wire.Request{Op: wire.OpOut, Seq: 1, Stamp: 1, Space: space.ID, Tuples: encodedUnnamed}
	require.NoError(t, sendAs(t, keyed.Addr(), space.ID, out).Err())
}

// sendAs sends a request as it is, on a new connection of the given client.
func sendAs(t *testing.T, addr string, client uint64, request *wire.Request) *wire.Reply {
	return sendAfter(t, addr, wire.Hello{Client: client}, request)
}

func sendAfter(t *testing.T, addr string, hello wire.Hello, request *wire.Request) *wire.Reply {
	hello.Version = wire.Version
	conn, err := net.Dial("tcp", addr)
	require.NoError(t, err)
	defer func() { _ = conn.Close() }()
	require.NoError(t, conn.SetDeadline(time.Now().Add(maxWait)))
	_, err = conn.Write(wire.AppendFrame(wire.AppendFrame([]byte(wire.ClientPreamble), &hello), request))
	require.NoError(t, err)
	for frames := bufio.NewReader(conn); ; {
		body, err := wire.ReadFrame(frames, limits.FrameBytes)
		require.NoError(t, err)
		reply := new(wire.Reply)
		require.NoError(t, wire.Decode(body, reply))
		if reply.Seq == 0 { // the welcome comes first
			require.NoError(t, reply.Err())
		} else if reply.Final() {
			return reply
		}
	}
}

// encodedUnnamed is ("unnamed").
var encodedUnnamed = append([]byte{0x91, 0xa7}, "unnamed"...)

func (s sample) find(t *testing.T, client *shardline.Client) (found shardline.SpaceInfo) {
	spaces, err := client.Spaces(bounded(t))
	require.NoError(t, err)
	for _, space := range spaces {
		require.NotEqual(t, s.Space+"-dropped", space.Name)
		if space.Name == s.Space {
			found = space
		}
	}
	require.Equal(t, map[string]int{"job": 1}, found.Keys)
	return found
}

// check requires the whole sample, and then works on it. It can be called once.
func (s sample) check(t *testing.T, client *shardline.Client) {
	ctx, keyed := bounded(t), client.Space(s.Space)
	made, err := client.CreateSpace(ctx, s.Space+"-new", nil)
	require.NoError(t, err)
	require.Greater(t, made.ID, s.find(t, client).ID+1, "the dropped space's ID is given out again")
	var settings []admin.Setting
	require.NoError(t, client.Admin(ctx, admin.ListSettings, nil, &settings))
	require.Contains(t, settings, admin.Setting{Key: s.Space, Value: "kept"})

	var rows []shardline.Tuple
	for i := range int64(sampleRows) {
		if i != 7 {
			rows = append(rows, shardline.Tuple{s.Space, i})
		}
	}
	require.Equal(t, rows, scan(t, client, s.Space, shardline.Int))
	want := append([]shardline.Tuple{
		{"spare", int64(1)}, {"hits", int64(10)}, {"result", int64(1)}, {"score", int64(1)}, {"log", int64(1)},
	}, everyType...)
	for job := int64(3); job < 10; job++ {
		want = append(want, shardline.Tuple{"job", job})
	}
	for range 2 {
		require.ElementsMatch(t, want, scan(t, keyed, shardline.Any, shardline.Any))
		require.Equal(t, []shardline.Tuple{{"unnamed"}}, scan(t, keyed, shardline.Any))
		s.makeRequests(t, keyed)
	}
	require.ErrorIs(t, keyed.Out(ctx, shardline.Tuple{"spare", 1}, shardline.WithID("out")), shardline.ErrIDMismatch)
	s.checkJobs(t, keyed)
	for kind := range poseKinds {
		pattern := shardline.Pattern{fmt.Sprint("pose", kind), shardline.Int, shardline.Float, shardline.String}
		require.ElementsMatch(t, s.poses(kind), takeAll(t, client.Space(s.Space), pattern))
	}
}

// takeAll takes until there is no match, since a batch may end early, at a block that is not in memory.
func takeAll(t *testing.T, client *shardline.Client, pattern shardline.Pattern) (taken []shardline.Tuple) {
	for more := true; more; {
		batch, err := client.InpMany(bounded(t), pattern, 100)
		require.NoError(t, err)
		taken, more = append(taken, batch...), len(batch) > 0
	}
	return taken
}

func (s sample) checkJobs(t *testing.T, keyed *shardline.Client) {
	ctx := bounded(t)
	counts, err := keyed.Count(ctx, anyJob)
	require.NoError(t, err)
	require.Equal(t, shardline.Counts{Waiting: 7, Claimed: 1, Parked: 1}, counts)
	for parked, err := range keyed.ScanParked(ctx, anyJob) {
		require.NoError(t, err)
		require.Equal(t, shardline.ParkedJob{Tuple: shardline.Tuple{"job", int64(2)}, Failures: 1, Error: "bad molecule"}, parked)
	}
	retried, err := keyed.Claim(ctx, shardline.Pattern{"job", 3})
	require.NoError(t, err)
	require.Equal(t, 1, retried.Failures)
	held, err := keyed.Claim(ctx, shardline.Pattern{"job", 0}, append(longLease, shardline.WithID("claim"))...)
	require.NoError(t, err)
	require.Equal(t, s.Held, held.ID())
	require.NoError(t, held.Finish(ctx, shardline.Effects{Outs: []shardline.Tuple{{"result", 0}}}))
	require.Len(t, scan(t, keyed, "result", shardline.Int), 2)
}
