package values

import (
	"context"
	"crypto/sha256"
	"io"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/valueref"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Check fails unless the value is stored.
func (c Client) Check(ctx context.Context, ref valueref.Ref) error {
	request := ref.Request(wire.OpGetPiece)
	request.Check = true
	_, err := c.read(ctx, request)
	return err
}

func (c Client) read(ctx context.Context, request wire.Request) (wire.Reply, error) {
	reply, err := c.find(ctx, request)
	if errcode.Is(err, errcode.NoSpace) {
		err = errcode.New(errcode.NoValue, "there is no such value; its space was dropped or emptied")
	}
	return reply, err
}

// Fetch copies a value from the cluster to w. It writes the last piece only if the hash is right.
func (c Client) Fetch(ctx context.Context, ref valueref.Ref, w io.Writer) error {
	return c.fetch(ctx, ref, func(ctx context.Context, piece uint32) (wire.Reply, error) {
		request := ref.Request(wire.OpGetPiece)
		request.Value.Piece = piece
		return c.read(ctx, request)
	}, w)
}

// pieceGetter asks for one piece of a value.
type pieceGetter func(ctx context.Context, piece uint32) (wire.Reply, error)

func (c Client) fetch(ctx context.Context, ref valueref.Ref, get pieceGetter, w io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var fetchErr error
	hashed := make(chan []byte, 2)
	go func() {
		defer close(hashed)
		fetchErr = c.fetchPieces(ctx, ref, get, hashed)
	}()
	for piece := range hashed {
		if _, err := w.Write(piece); err != nil {
			return err
		}
	}
	return fetchErr
}

func (c Client) fetchPieces(ctx context.Context, ref valueref.Ref, get pieceGetter, hashed chan<- []byte) error {
	var inFlight []session.Awaited
	hash, count := sha256.New(), wire.Pieces(ref.Size)
	for next, asked := uint64(0), uint64(0); next < count; next++ {
		for ; asked < min(count, next+uint64(c.window())); asked++ {
			piece := uint32(asked)
			inFlight = append(inFlight, session.InBackground(func() (wire.Reply, error) { return get(ctx, piece) }))
		}
		reply, err := inFlight[0]()
		if inFlight = inFlight[1:]; err != nil {
			return err
		}
		if hash.Write(reply.Piece()); next+1 == count && [sha256.Size]byte(hash.Sum(nil)) != ref.Hash {
			return errcode.New(errcode.NoValue, "the value is damaged: its bytes do not have the hash that its reference names")
		}
		select {
		case hashed <- reply.Piece():
		case <-ctx.Done():
			return session.TimedOut(ctx.Err())
		}
	}
	return nil
}
