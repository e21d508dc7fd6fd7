package values

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/valueref"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Save stores all that source has as the state of a claim's job, and returns nil once that is confirmed.
// The serial counts the claim's saves from 1, and ran is all the run time that the state embodies.
func (c Client) Save(ctx context.Context, space uint64, claim wire.ClaimID, serial uint64, ran time.Duration, source io.Reader) error {
	save := wire.Save{Claim: claim.Secret, Serial: serial, RanMillis: uint64(max(ran.Milliseconds(), 0))}
	head, err := io.ReadAll(io.LimitReader(source, limits.InlineStateBytes+1))
	if err != nil {
		return err
	}
	if len(head) <= limits.InlineStateBytes {
		save.State = head
	} else if save.Value, err = c.PutState(ctx, space, claim, unread(source, head), Turn{}); err != nil {
		return err
	}
	reply, err := c.call(ctx, wire.Request{Op: wire.OpSettle, Space: space, Shard: claim.Shard, Saves: []wire.Save{save}})
	if err != nil {
		return err
	}
	return reply.SaveErr(0)
}

// unread returns a source from before its head was read. It can still seek, if it could.
func unread(source io.Reader, head []byte) io.Reader {
	if seeker, canSeek := source.(io.Seeker); canSeek {
		if _, err := seeker.Seek(-int64(len(head)), io.SeekCurrent); err == nil {
			return source
		}
	}
	return io.MultiReader(bytes.NewReader(head), source)
}

// Turn says how a state waits until its node has room for it. In a wave of saves that can take a while.
type Turn struct {
	// Size is the state's, or 0 if that is not known.
	Size int64
	// Wait, unless it is nil, hears about once a second how many bytes wait at the node up to this state's last, which is 0 if
	// no state is getting through. If it returns an error, the put ends with that, and has sent nothing.
	Wait func(ahead uint64) error
	// IsInBackground, unless it is nil, reports whether nobody waits for the state. Its wait then excuses no run.
	IsInBackground func() bool
	// HasDeadline, unless it is nil, reports whether the state is lost unless it is stored soon. The node's fetches then yield to it.
	HasDeadline func() bool
}

var errQueued = errcode.New(errcode.Overloaded, "a saved state has had to wait for its turn")

// awaitTurn follows the reading of the first piece.
func (p *put) awaitTurn(ctx context.Context) error {
	if p.value.Size < limits.PieceBytes {
		p.turn.Size = int64(p.value.Size)
	}
	for p.Session.ClusterVersion() >= wire.Version7 {
		reply, err := p.call(ctx, wire.Request{
			Op: wire.OpAskTurn, Space: p.space, ForClaim: p.claim, Value: &wire.Value{Size: uint64(p.turn.Size)},
			HasDeadline: p.turn.HasDeadline != nil && p.turn.HasDeadline(),
		})
		if err != nil || reply.Changed {
			return err
		}
		if p.turn.IsInBackground == nil || !p.turn.IsInBackground() {
			p.Session.MeetQueue(errQueued)
		}
		if p.turn.Wait != nil {
			if err := p.turn.Wait(reply.Count); err != nil {
				return err
			}
		}
	}
	return nil
}

// PutState uploads a large state in its turn, and returns the Value of the [wire.Save] that is to store it. That save uses the value up,
// whatever its answer. Unlike a job's other puts, it fails at once for lack of room.
func (c Client) PutState(ctx context.Context, space uint64, claim wire.ClaimID, source io.Reader, turn Turn) (*wire.Value, error) {
	value, err := c.put(ctx, put{space: space, claim: &claim, source: source, isState: true, turn: turn})
	if err != nil {
		return nil, err
	}
	return &value, nil
}

// LastSave is for a caller that lacks its claim's note. It fails with "no_value" if the job has no save.
func (c Client) LastSave(ctx context.Context, space uint64, claim wire.ClaimID) (*wire.Saved, error) {
	reply, err := c.call(ctx, wire.Request{Op: wire.OpGetState, Space: space, Claim: &claim, Value: new(wire.Value)})
	if err != nil {
		return nil, err
	} else if len(reply.Notes) == 0 || reply.Notes[0].Saved == nil {
		return nil, errcode.New(errcode.NoValue, "the job has no saved progress")
	}
	return reply.Notes[0].Saved, nil
}

// Saved copies to w the state that a claim's note describes. It writes the last piece only if the state is whole.
// Read it before the run's first save. It fails with "no_value" once a later save has replaced it, and with "claim_lost".
func (c Client) Saved(ctx context.Context, space uint64, claim wire.ClaimID, saved *wire.Saved, w io.Writer) error {
	get := func(ctx context.Context, piece uint32) (wire.Reply, error) {
		return c.call(ctx, wire.Request{Op: wire.OpGetState, Space: space, Claim: &claim, Value: &wire.Value{Serial: saved.Number, Piece: piece}})
	}
	if saved.IsPut() {
		return c.fetch(ctx, valueref.Of(space, wire.Value{Size: saved.Size, Hash: saved.Hash}), get, w)
	}
	reply, err := get(ctx, 0)
	if err != nil {
		return err
	} else if uint64(len(reply.Piece())) != saved.Size {
		return errcode.New(errcode.NoValue, "the state is damaged: it has %d bytes, and not %d", len(reply.Piece()), saved.Size)
	}
	_, err = w.Write(reply.Piece())
	return err
}
