package sim

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// Clients put large values, for jobs and without, and leave some unfinished. They read and delete them. In the end
// the cluster must list just the values that count, and its shards must hold exactly the bytes of those.
// Only a value's first piece needs its full size, so the others are short.

// values is the ledger of large values.
type values struct {
	// stored have been acknowledged, and nobody has begun to delete them.
	stored []*largeValue
	// held is what each shard had after its latest entry.
	held map[uint32]heldValues
	jobs int
}

type heldValues struct{ bytes, unsettled uint64 }

type largeValue struct {
	wire.Value
	pieces    [][]byte
	isDeleted bool
}

// RunValues is Run with large values for its work.
func RunValues(seed uint64, log io.Writer) (Report, error) {
	return perform(seed, log, (*simulation).playValues)
}

func (s *simulation) playValues(t *world.Task) {
	s.values.held = map[uint32]heldValues{}
	s.found(t)
	s.space, s.pace = 1, world.Pick(s.World, 300*time.Millisecond, time.Second)
	for _, operation := range []func(*world.Task, *client){s.putForJob, s.putForJob, s.putAlone, s.putAlone, s.readValue, s.deleteValue} {
		s.actor(s.newClient(), operation)
	}
	s.wreak(t)
	s.stopped = true
	s.mend(t)
	s.require(t.Await(campaignTime, func() bool { return s.busy == 0 }), "requests are stuck at the end", s.openCalls)
	s.auditValues(t, s.newClient())
}

func (vs *values) note(shard uint32, space uint64, m *machine.Machine) {
	if vs.held == nil {
		return
	}
	held := heldValues{bytes: m.ValueBytes(space)}
	for range m.OpenPuts() {
		held.unsettled++
	}
	for range m.DoomedValues {
		held.unsettled++
	}
	vs.held[shard] = held
}

// onValue makes a request that must succeed, or else be refused with one of the codes.
func (c *client) onValue(t *world.Task, request wire.Request, v wire.Value, codes ...errcode.Code) *wire.Reply {
	request.Space, request.Value = c.s.space, &v
	reply := c.insist(t, request)
	if reply.Code != "" && !slices.Contains(codes, errcode.Code(reply.Code)) {
		c.s.Failf("%s of the value %+v was answered with %q (%s)", opNames[request.Op], v, reply.Code, reply.Message)
	}
	return reply
}

// beginValue returns a value whose first piece is stored.
func (s *simulation) beginValue(t *world.Task, c *client, claim *wire.ClaimID) *largeValue {
	v := &largeValue{pieces: make([][]byte, world.Pick(s.World, 1, 1, 2, 5, limits.ValueShards+3))}
	for i := range v.pieces {
		v.pieces[i] = fmt.Append(nil, s.Rand.Uint64())
	}
	if len(v.pieces) > 1 {
		v.pieces[0] = append(v.pieces[0], make([]byte, limits.PieceBytes-len(v.pieces[0]))...)
	}
	if begun := c.onValue(t, wire.Request{Op: wire.OpBeginPut, ForClaim: claim, Body: v.pieces[0]}, v.Value).Values; len(begun) > 0 {
		v.Value = begun[0]
	}
	hash := sha256.Sum256(v.pieces[len(v.pieces)-1])
	v.Size, v.Hash = uint64(len(v.pieces))*limits.PieceBytes, hash[:]
	return v
}

// eachPiece runs a task for each piece from one on, all at once.
func (s *simulation) eachPiece(t *world.Task, v *largeValue, from int, do func(*world.Task, wire.Value)) {
	pending := len(v.pieces) - from
	for i := from; i < len(v.pieces); i++ {
		s.Spawn(func(t *world.Task) {
			piece := v.Value
			piece.Piece = uint32(i)
			do(t, piece)
			pending--
		})
	}
	t.Await(forever, func() bool { return pending == 0 })
}

func (s *simulation) sendPieces(t *world.Task, c *client, v *largeValue) (allStored bool) {
	allStored = true
	s.eachPiece(t, v, 1, func(t *world.Task, piece wire.Value) {
		if c.onValue(t, wire.Request{Op: wire.OpPutPiece, Body: v.pieces[piece.Piece]}, piece, errcode.NoValue).Code != "" {
			allStored = false
		}
	})
	return allStored
}

// putValue returns nil if it has not sealed the value. These clients never touch a put, so a slow one may be given up.
func (s *simulation) putValue(t *world.Task, c *client, claim *wire.ClaimID) *largeValue {
	began, v := s.Now(), s.beginValue(t, c, claim)
	seal := func() bool {
		return c.onValue(t, wire.Request{Op: wire.OpSealPut}, v.Value, errcode.NoValue).Code == ""
	}
	switch s.Rand.IntN(8) {
	case 0:
		s.sendPieces(t, c, v)
		s.counts["puts left open"]++
	case 1:
		c.onValue(t, wire.Request{Op: wire.OpDeleteValue}, v.Value)
		if t.Sleep(0, 300*time.Millisecond); !s.sendPieces(t, c, v) {
			s.counts["late pieces refused"]++
		}
		s.require(!seal(), "a put was sealed after it was given up", v.String)
	default:
		if s.sendPieces(t, c, v) && seal() {
			return v
		}
		s.require(s.Now()-began >= limits.PutIdle, "a put was given up early", v.String)
	}
	return nil
}

func (v *largeValue) String() string { return fmt.Sprintf("%+v", v.Value) }

func (s *simulation) putAlone(t *world.Task, c *client) {
	if v := s.putValue(t, c, nil); v != nil {
		s.values.stored = append(s.values.stored, v)
	}
}

func (s *simulation) putForJob(t *world.Task, c *client) {
	s.values.jobs++
	job := encode(s.values.jobs)
	s.insistOnAll(t, c, []wire.Request{{Op: wire.OpOut, Space: s.space, Tuples: job}})
	reply := c.insist(t, wire.Request{Op: wire.OpClaim, Space: s.space, Pattern: job, Lease: &wire.Lease{Detached: true, Millis: uint64(forever.Milliseconds())}})
	if c.claims = nil; len(reply.Claims) == 0 {
		s.unexpected("a claim", reply)
		return
	}
	claim := &reply.Claims[0]
	var sealed []*largeValue
	for range 1 + s.Rand.IntN(2) {
		if v := s.putValue(t, c, claim); v != nil {
			s.require(!s.isReadable(t, c, v), "a job's value has appeared before its finish", v.String)
			sealed = append(sealed, v)
		}
		if s.Chance(0.1) {
			s.insistOnAll(t, c, []wire.Request{{Op: wire.OpDeleteValue, Space: s.space, ForClaim: claim}})
			sealed = nil
		}
	}
	ending := world.Pick(s.World, wire.OpFinish, wire.OpFinish, wire.OpRelease, wire.OpFail)
	s.insistOnAll(t, c, []wire.Request{{Op: ending, Space: s.space, Claim: claim, Park: s.Chance(0.5)}})
	if s.counts["values of a "+opNames[ending]] += len(sealed); ending == wire.OpFinish {
		s.values.stored = append(s.values.stored, sealed...)
	}
}

func (s *simulation) isReadable(t *world.Task, c *client, v *largeValue) bool {
	return c.onValue(t, wire.Request{Op: wire.OpGetPiece, Check: true}, v.Value, errcode.NoValue).Code == ""
}

func (s *simulation) readValue(t *world.Task, c *client) {
	if stored := s.values.stored; len(stored) > 0 {
		s.checkValue(t, c, world.Pick(s.World, stored[len(stored)-1], world.Pick(s.World, stored...)))
	}
}

func (s *simulation) checkValue(t *world.Task, c *client, v *largeValue) {
	s.eachPiece(t, v, 0, func(t *world.Task, piece wire.Value) {
		reply := c.onValue(t, wire.Request{Op: wire.OpGetPiece}, piece, errcode.NoValue)
		s.require(bytes.Equal(reply.Piece(), v.pieces[piece.Piece]) || reply.Code != "" && v.isDeleted, "a stored value has lost a piece", v.String)
	})
	s.counts["values read"]++
}

func (s *simulation) deleteValue(t *world.Task, c *client) {
	if len(s.values.stored) == 0 {
		return
	}
	at := s.Rand.IntN(len(s.values.stored))
	v := s.values.stored[at]
	s.values.stored, v.isDeleted = slices.Delete(s.values.stored, at, at+1), true
	s.require(c.onValue(t, wire.Request{Op: wire.OpDeleteValue}, v.Value).Changed, "a stored value was not there to be deleted", v.String)
	s.require(!s.isReadable(t, c, v), "a deleted value was read", v.String)
	s.counts["values deleted"]++
}

func (s *simulation) auditValues(t *world.Task, c *client) {
	var want heldValues
	for _, v := range s.values.stored {
		for _, piece := range v.pieces {
			want.bytes += uint64(len(piece))
		}
	}
	total := func() (sum heldValues) {
		for _, held := range s.values.held {
			sum = heldValues{sum.bytes + held.bytes, sum.unsettled + held.unsettled}
		}
		return sum
	}
	s.require(t.Await(2*limits.PutIdle, func() bool { return total() == want }), "the shards hold other pieces than those of the stored values",
		func() string { return fmt.Sprintf("%+v in place of %+v", total(), want) })
	listed := 0
	for last := (wire.Value{}); ; {
		page := c.onValue(t, wire.Request{Op: wire.OpValues}, last).Values
		if len(page) == 0 {
			break
		}
		last, listed = page[len(page)-1], listed+len(page)
	}
	s.require(listed == len(s.values.stored), "other values are listed than are stored", func() string { return fmt.Sprint(listed, " of ", len(s.values.stored)) })
	for _, v := range s.values.stored {
		s.checkValue(t, c, v)
	}
}
