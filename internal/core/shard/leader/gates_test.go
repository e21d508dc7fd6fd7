package leader_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// crossing is one use of a command, with what it does in a space that has no policy.
type crossing struct {
	name string
	// prepare runs before the policy comes. The command goes to shard 0.
	prepare func(w *wideRig) command.Command
	// isNeverRefused is for growth that is a job's result, or that was admitted before.
	grows, isNeverRefused bool
	// An offer of a job starts none by itself, so only a pause withholds it.
	startsJob, offersJob bool
	// logs are the kinds that it crosses besides its own.
	logs []command.Kind
}

const otherSpace = space + 1

var (
	newRow      = item{"a", 7, 7}
	copyable    = wire.Lease{Millis: 3600_000, SecondCopies: true}
	toThisSpace = command.NewMove(tuple.Placement{Space: space, Shards: 1}, nil)
)

func (w *wideRig) claimJob() uint64 {
	return w.at(0, w.request(&command.Take{Pattern: anyJobTuple, Lease: &copyable})).Outcome.Secret
}

func (w *wideRig) beginPut(claim *uint64) command.ValueID {
	return command.ValueID{Serial: w.at(0, w.request(&command.BeginPut{Claim: claim, Data: []byte("pose")})).Outcome.Count}
}

// shipping returns the move of a tuple that another space has.
func (w *wideRig) shipping() *command.Ship {
	out := w.request(outOf(newRow))
	command.RequestOf(out).Space = otherSpace
	w.cross(out)
	ship := w.request(&command.Ship{Take: command.Take{Pattern: anyItem, Max: 1, IfNone: command.Once, Move: toThisSpace}}).(*command.Ship)
	ship.Space = otherSpace
	return ship
}

// cross is `at` for shard 0, but leaves a request's space alone if it has one.
func (w *wideRig) cross(c command.Command) *command.Answer {
	for _, request := range requestsOf(c) {
		request.Space = max(request.Space, space)
	}
	answer := new(command.Answer)
	w.links.Call(0, c, func(a *command.Answer) { *answer = *a })
	w.pass(time.Second)
	return answer
}

var crossings = []crossing{
	{name: "out", grows: true, prepare: func(w *wideRig) command.Command { return w.request(outOf(newRow)) }},
	{name: "update that enlarges", grows: true, prepare: func(w *wideRig) command.Command { return w.updating(settingBytes(0, 100)) }},
	{name: "update that enlarges on a part", grows: true, logs: []command.Kind{command.KindTry}, prepare: func(w *wideRig) command.Command { return w.updating(settingBytes(1, 100)) }},
	{name: "update that creates", grows: true, logs: []command.Kind{command.KindResolve}, prepare: func(w *wideRig) command.Command { return w.updating(adding(9, 1, 0)) }},
	{name: "update in place", prepare: func(w *wideRig) command.Command { return w.updating(adding(1, 1, 0)) }},
	{name: "move from another space", grows: true, prepare: func(w *wideRig) command.Command { return w.shipping() }},
	{name: "step of such a move", grows: true, prepare: func(w *wideRig) command.Command { return &command.Step{Ship: *w.shipping(), Bytes: 1 << 20} }},
	{name: "value", grows: true, prepare: func(w *wideRig) command.Command { return w.request(&command.BeginPut{Data: []byte("pose")}) }},
	{name: "piece of a value", grows: true, prepare: func(w *wideRig) command.Command {
		return w.request(&command.PutPiece{ID: w.beginPut(nil), Piece: 1, Data: []byte("pose")})
	}},
	{name: "job's value", grows: true, isNeverRefused: true, prepare: func(w *wideRig) command.Command {
		return w.request(&command.BeginPut{Claim: new(w.claimJob()), Data: []byte("pose")})
	}},
	{name: "piece of a job's value", grows: true, isNeverRefused: true, prepare: func(w *wideRig) command.Command {
		return w.request(&command.PutPiece{ID: w.beginPut(new(w.claimJob())), Piece: 1, ForJob: true, Data: []byte("pose")})
	}},
	{name: "large save", grows: true, prepare: func(w *wideRig) command.Command {
		begin := w.request(&command.BeginPut{Claim: new(w.claimJob()), Data: []byte("state")})
		command.RequestOf(begin).Space = command.StateSpace(space)
		return begin
	}},
	{name: "small save", grows: true, prepare: func(w *wideRig) command.Command {
		settle := w.request(&command.Settle{Requests: make([]command.Settlement, 1)}).(*command.Settle)
		settle.Saves = command.Saves{{Claim: w.claimJob(), Serial: 1, State: []byte("state")}}
		return settle
	}},
	{name: "finish", grows: true, isNeverRefused: true, prepare: func(w *wideRig) command.Command {
		return w.request(settleOne(wire.EndFinish, w.claimJob(), parcels(newRow, newRow, newRow)...))
	}},
	{name: "finish with an update of a part", grows: true, isNeverRefused: true, prepare: func(w *wideRig) command.Command { return w.finishing(0, settingBytes(1, 100)) }},
	{name: "results from another shard", grows: true, isNeverRefused: true, prepare: func(*wideRig) command.Command {
		return &command.Deliver{From: 7, First: 1, Messages: []command.Message{command.Seal(space, &parcels(newRow)[0])}}
	}},
	{name: "undo", grows: true, isNeverRefused: true, prepare: func(w *wideRig) command.Command {
		take := w.request(&command.Take{Pattern: anyJobTuple})
		w.at(0, take)
		return undoOf(take, 0)
	}},
	{name: "take", prepare: func(w *wideRig) command.Command { return w.request(&command.Take{Pattern: anyJobTuple}) }},
	{name: "release", prepare: func(w *wideRig) command.Command { return w.request(settleOne(wire.EndRelease, w.claimJob())) }},
	{name: "claim", startsJob: true, prepare: func(w *wideRig) command.Command {
		return w.request(&command.Take{Pattern: anyJobTuple, IfNone: command.Once, Lease: &copyable})
	}},
	{name: "finish with a next job", startsJob: true, prepare: func(w *wideRig) command.Command { return w.request(finishAndClaim(w.claimJob(), anyJobTuple)) }},
	{name: "second copy", startsJob: true, prepare: func(w *wideRig) command.Command {
		return w.request(&command.ClaimCopy{Holder: w.claimJob(), Lease: copyable})
	}},
	{name: "offer", offersJob: true, prepare: func(*wideRig) command.Command { return &command.ReserveJob{Query: queryOf(anyJobTuple)} }},
}

// ungated are the logged kinds that bring a space no tuple, value or save that it did not have, and start no job.
var ungated = []command.Kind{
	command.KindAbandon, command.KindAcknowledge, command.KindAdvance, command.KindArrived, command.KindAssign, command.KindBarClaims,
	command.KindBeginTenure, command.KindBooking, command.KindBreak, command.KindClose, command.KindClosePart, command.KindConvert,
	command.KindConverted, command.KindCountOn, command.KindDeleteValue, command.KindDelivered, command.KindDrop, command.KindDropPieces,
	command.KindDropView, command.KindElapse, command.KindEndPuts, command.KindEnlist, command.KindExpire, command.KindForget,
	command.KindGiveBack, command.KindGiveWay, command.KindIndex, command.KindKeep, command.KindMark, command.KindMarkTaken, command.KindMendValues,
	command.KindNoteStage, command.KindObey, command.KindOpenView, command.KindOvertake, command.KindPause, command.KindPostAccounts, command.KindPromote, command.KindPutOff,
	command.KindRecount, command.KindRedirect, command.KindRenew, command.KindRenumber, command.KindReportTaken, command.KindRespan,
	command.KindSealPut, command.KindSetCap, command.KindSetPolicy, command.KindSpill, command.KindTried, command.KindTrim,
	command.KindUnlist, command.KindVersion, command.KindWiden,
}

// gateSetting is a policy, by what it does to a catalog whose space holds so many bytes.
type gateSetting struct {
	name                                    string
	apply                                   func(s *catalog.State, bytes int64)
	isFull, stopsJobs, stopsOffers, hasACap bool
	// startsOneJob has a claim come between the policy and the command.
	startsOneJob bool
}

func jobSignature() tuple.Signature {
	signature, _ := tuple.MustParsePattern(anyJobTuple).Signature()
	return signature
}

var gateSettings = []gateSetting{
	{name: "none", apply: func(*catalog.State, int64) {}},
	{name: "a roomy quota", apply: func(s *catalog.State, _ int64) { s.Spaces[0].MaxBytes = 1 << 20 }},
	{name: "a full quota", isFull: true, apply: func(s *catalog.State, bytes int64) { s.Spaces[0].MaxBytes = bytes }},
	{name: "far over a quota", isFull: true, stopsJobs: true, apply: func(s *catalog.State, _ int64) { s.Spaces[0].MaxBytes = 1 }},
	{name: "a pause", stopsJobs: true, stopsOffers: true, apply: func(s *catalog.State, _ int64) { s.Spaces[0].Paused = []string{`("job", ?int, ?int)`} }},
	{name: "a required tag", stopsJobs: true, apply: func(s *catalog.State, _ int64) {
		s.Bags = []catalog.Bag{{Space: space, Signature: jobSignature(), RequiredTag: "v2"}}
	}},
	{name: "a rate that is used up", stopsJobs: true, stopsOffers: true, startsOneJob: true, apply: func(s *catalog.State, _ int64) {
		s.Bags = []catalog.Bag{{Space: space, Signature: jobSignature(), Rate: 0.001}}
	}},
	{name: "a cap", hasACap: true, apply: func(s *catalog.State, _ int64) {
		s.Bags = []catalog.Bag{{Space: space, Signature: bagA.Signature, Cap: catalog.Cap{Serial: 1, Keep: 1, Field: 2}}}
	}},
}

// newGateRig has jobs on shard 0, and on each shard a tuple of bag A and one of a relative.
func newGateRig(t *testing.T) *wideRig {
	w := newWideRig(t, 1, 2)
	w.host.ListBag = func(uint64, tuple.Signature, func(error)) {}
	for shard := range uint32(2) {
		w.put(shard, item{"a", int64(shard), 1})
		w.putRelative(shard, int(shard), []byte{})
	}
	w.at(0, w.request(outOf(item{"job", 0, 0}, item{"job", 0, 1}, item{"job", 0, 2})))
	return w
}

func gateCatalog() *catalog.State {
	return &catalog.State{
		Version: 1, Shards: 2, ClusterVersion: wire.LatestVersion, LastSpace: otherSpace,
		Spaces: []catalog.Space{{ID: space, Name: "gated"}, {ID: otherSpace, Name: "other"}},
	}
}

func (w *wideRig) spaceBytes() (bytes int64) {
	for shard := range w.shards {
		var sizes command.Sizes
		require.NoError(w.t, wire.Decode(w.at(uint32(shard), new(command.Measure)).Body, &sizes))
		for _, size := range sizes {
			if size.Space == space {
				bytes += size.Bytes
			}
		}
	}
	return bytes
}

func TestEveryCommandMeetsEveryGate(t *testing.T) {
	t.Parallel()
	for _, x := range crossings {
		for _, s := range gateSettings {
			t.Run(fmt.Sprint(x.name, " under ", s.name), func(t *testing.T) {
				w := newGateRig(t)
				c, state := x.prepare(w), gateCatalog()
				before := w.spaceBytes()
				s.apply(state, before)
				w.view = topology.NewView(state)
				if w.pass(time.Second); s.startsOneJob {
					require.NotZero(t, w.cross(w.request(&command.Take{Pattern: anyJobTuple, Lease: &copyable})).Outcome.Secret)
				}
				answer := w.cross(c)

				if !x.offersJob {
					require.NotEqual(t, command.Undecided, answer.Outcome.Status, "it has no answer")
				}
				if s.hasACap {
					assert.Len(t, w.held(0, wire.Waiting), 1)
					assert.Len(t, w.held(1, wire.Waiting), 1)
				} else {
					assert.Equal(t, x.grows && (x.isNeverRefused || !s.isFull), w.spaceBytes() > before, "whether the space has grown")
				}
				assert.Equal(t, x.startsJob && !s.stopsJobs, answer.Outcome.Secret != 0, "whether a job has started")
				assert.Equal(t, x.offersJob && !s.stopsOffers, answer.Token != 0, "whether a job was offered")
			})
		}
	}
}

func TestNoCommandPassesTheGatesOfAPolicyThatItsLeaderLacks(t *testing.T) {
	t.Parallel()
	for _, x := range crossings {
		t.Run(x.name, func(t *testing.T) {
			w := newGateRig(t)
			c, before := x.prepare(w), w.spaceBytes()
			w.view = topology.NewView(&catalog.State{Shards: 2, ClusterVersion: wire.LatestVersion})
			answer := w.cross(c)
			if x.grows && !x.isNeverRefused || x.startsJob || x.offersJob {
				require.Zero(t, *answer)
				require.Equal(t, before, w.spaceBytes())
			}
			w.view = topology.NewView(gateCatalog())
			w.pass(time.Second)
			require.Equal(t, x.grows, w.spaceBytes() > before)
			require.Equal(t, x.startsJob, answer.Outcome.Secret != 0)
		})
	}
}

// A command that is not logged changes nothing, other than through one that is.
func TestEveryLoggedCommandIsCrossedWithTheGatesOrKnownToNeedNone(t *testing.T) {
	var crossed []command.Kind
	for _, x := range crossings {
		crossed = append(append(crossed, x.prepare(newGateRig(t)).Kind()), x.logs...)
	}
	for number := range command.Kinds {
		switch kind := command.Kind(number); {
		case kind.Growth() != command.Never:
			assert.Contains(t, crossed, kind, "command %d may grow a space, so it needs a crossing", kind)
		case kind.IsKnown() && kind.IsLogged():
			assert.NotEqual(t, slices.Contains(crossed, kind), slices.Contains(ungated, kind), "command %d needs either a crossing, or a place among the ungated", kind)
		}
	}
}
