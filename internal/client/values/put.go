package values

import (
	"bytes"
	"context"
	"crypto/sha256"
	"hash"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/valueref"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

const (
	touchEvery = limits.PutIdle / 6
	// withdrawalWait is how long a put that has failed waits for its own deletion.
	withdrawalWait = time.Second
	// A state of this size begins with an empty piece, which keeps its bytes off its claim's shard.
	leastHeadlessBytes = 64 << 10
)

// errGivenUp has an outage's code, since nothing is wrong with the put, and nothing is stored.
var errGivenUp = errcode.New(errcode.Unavailable, "the cluster has given the put up, as it does after a long outage, and its source cannot be read again")

var pieceBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Put stores all that source has. With a claim, the value appears when that is finished.
// If an outage is so long that the cluster gives the put up, it starts again, provided that source can seek.
func (c Client) Put(ctx context.Context, space uint64, claim *wire.ClaimID, source io.Reader) (valueref.Ref, error) {
	value, err := c.put(ctx, put{space: space, claim: claim, source: source})
	return valueref.Of(space, value), err
}

func (c Client) put(ctx context.Context, asked put) (wire.Value, error) {
	for {
		p := asked
		p.Client, p.hash = c, sha256.New()
		err := p.run(ctx)
		if !errcode.Is(err, errcode.NoValue) {
			return p.value, err
		}
		if p.claim != nil { // A put ends with its claim, but the shards of its pieces do not know why it has.
			if _, why := c.LastSave(ctx, p.space, *p.claim); errcode.Is(why, errcode.ClaimLost) {
				return p.value, why
			}
		}
		if seeker, canSeek := p.source.(io.Seeker); canSeek {
			if _, seekErr := seeker.Seek(-int64(p.value.Size), io.SeekCurrent); seekErr == nil {
				continue
			}
		}
		c.Session.MeetTrouble(errGivenUp)
		return p.value, errGivenUp
	}
}

type put struct {
	Client
	space  uint64
	claim  *wire.ClaimID
	source io.Reader
	// isState is set if the value is for a save.
	isState bool
	turn    Turn
	// hash and the value's Size cover all that has been read.
	hash  hash.Hash
	value wire.Value
}

func (p *put) run(ctx context.Context) error {
	first, err := p.read()
	if err == nil && p.isState {
		err = p.awaitTurn(ctx)
	}
	if err != nil {
		return err
	}
	defer pieceBuffers.Put(first)
	head, ahead := first.Bytes(), []byte(nil)
	if p.isState && first.Len() >= leastHeadlessBytes && p.Session.ClusterVersion() >= wire.Version7 {
		head, ahead = nil, head
	}
	reply, err := p.send(ctx, wire.OpBeginPut, nil, head)
	if err != nil {
		return err
	} else if len(reply.Values) != 1 {
		return errcode.New(errcode.Invalid, "the node answered a put without a value")
	}
	p.value.Shard, p.value.Serial = reply.Values[0].Shard, reply.Values[0].Serial
	if p.value.Size == limits.PieceBytes || ahead != nil {
		err = p.sendLaterPieces(ctx, ahead)
	}
	if err == nil {
		p.value.Hash = p.hash.Sum(nil)
		_, err = p.send(ctx, wire.OpSealPut, &p.value, nil)
	}
	if err != nil {
		withdrawing, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawalWait)
		defer cancel()
		// If this fails, the cluster gives the put up by itself.
		if p.isState {
			_, _ = p.send(withdrawing, wire.OpDeleteValue, &p.value, nil)
		} else {
			_, _ = p.Delete(withdrawing, valueref.Of(p.space, p.value))
		}
	}
	return err
}

func (p *put) send(ctx context.Context, op wire.Op, value *wire.Value, piece []byte) (wire.Reply, error) {
	return p.call(ctx, wire.Request{Op: op, Space: p.space, ForClaim: p.claim, AsState: p.isState, Value: value, Body: piece})
}

// read returns the next piece, which is short only at the end.
func (p *put) read() (*bytes.Buffer, error) {
	piece := pieceBuffers.Get().(*bytes.Buffer)
	piece.Reset()
	size, err := piece.ReadFrom(io.LimitReader(p.source, limits.PieceBytes))
	p.hash.Write(piece.Bytes())
	if p.value.Size += uint64(size); p.value.Size > limits.ValueBytes {
		return nil, wire.ErrValueTooLarge
	}
	return piece, err
}

// sendLaterPieces begins with ahead, unless that is nil.
func (p *put) sendLaterPieces(ctx context.Context, ahead []byte) error {
	name := wire.Value{Shard: p.value.Shard, Serial: p.value.Serial}
	senders, sending := errgroup.WithContext(ctx)
	senders.SetLimit(p.window())
	go func() {
		for pace.Sleep(sending, touchEvery) {
			_, _ = p.send(sending, wire.OpPutPiece, &name, nil) // The pieces meet any error too.
		}
	}()
	next := name
	if ahead != nil {
		next.Piece++
		value := next
		senders.Go(func() error {
			_, err := p.send(sending, wire.OpPutPiece, &value, ahead)
			return err
		})
	}
	for isFull := p.value.Size == limits.PieceBytes; isFull; {
		piece, err := p.read()
		next.Piece++
		// After a failure one more piece is sent, so that a cancelled put fails as a request does.
		value := next
		isFull = err == nil && piece.Len() == limits.PieceBytes && sending.Err() == nil
		senders.Go(func() error {
			if err == nil && piece.Len() > 0 {
				_, err = p.send(sending, wire.OpPutPiece, &value, piece.Bytes())
				pieceBuffers.Put(piece)
			}
			return err
		})
	}
	return senders.Wait()
}
