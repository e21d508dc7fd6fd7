package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/client/values"
	"github.com/shardline/shardline/internal/protocol/claimid"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/valueref"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// claimHeader names the claim of a put or a save. A claim is a secret, so it stays out of the URL.
const claimHeader = "Shardline-Claim"

func (x *exchange) values() values.Client {
	return values.Client{Session: x.session, MaxWait: limits.HTTPTimeout}
}

// currentSpace looks the path's space up, since a value's bytes cannot be sent again after a stale ID.
func (x *exchange) currentSpace() (uint64, error) {
	ctx, cancel := context.WithTimeout(x.r.Context(), limits.HTTPTimeout)
	defer cancel()
	return x.lookUpSpace(ctx)
}

// beginTransfer takes room for the pieces that a value of this size has in memory, and returns a client that keeps to it.
// A negative size is unknown.
func (x *exchange) beginTransfer(ctx context.Context, size int64) (values.Client, error) {
	const sparePieces = 2 // These are being read or written beside those in flight.
	rooms, client := &x.handler.rooms, x.values()
	switch {
	case size < 0:
		size = limits.ValueBytes
	case size <= smallBodyBytes:
		return client, nil
	case size <= limits.PieceBytes:
		return client, x.takeRoom(ctx, rooms.smallValues, size, size)
	}
	size = min(size, (values.PiecesInFlight+sparePieces)*limits.PieceBytes)
	if x.booking = rooms.fastValues.book(ctx, BearerToken(x.r), size, size, 0); x.booking != nil {
		return client, nil
	}
	client.Window = 1
	size = min(size, (1+sparePieces)*limits.PieceBytes)
	return client, x.takeRoom(ctx, rooms.slowValues, size, size)
}

// transfer is a body that may take any time, as long as it keeps moving.
type transfer struct {
	*exchange
	control *http.ResponseController
	// size is that of the reply, and hasBegun says that some of it has been sent.
	size     uint64
	hasBegun bool
}

func (t *transfer) Read(p []byte) (int, error) {
	_ = t.control.SetReadDeadline(time.Now().Add(limits.HTTPTransfer)) // a closed connection fails below
	n, err := t.r.Body.Read(p)
	if errors.Is(err, io.EOF) {
		_ = t.control.SetReadDeadline(time.Time{})
	} else if err != nil {
		err = errcode.New(errcode.Invalid, "the body did not arrive whole: %v", err)
	}
	return n, err
}

func (t *transfer) Write(p []byte) (int, error) {
	if !t.hasBegun {
		t.hasBegun = true
		t.w.Header().Set("Content-Type", "application/octet-stream")
		t.w.Header().Set("Content-Length", strconv.FormatUint(t.size, 10))
		t.w.Header().Set("Cache-Control", "no-store")
	}
	_ = t.control.SetWriteDeadline(time.Now().Add(limits.HTTPTransfer)) // a closed connection fails below
	return t.w.Write(p)
}

func putValue(x *exchange) error {
	if x.r.URL.Query().Has("space_id") {
		if err := x.requireSpaceID(); err != nil {
			return err
		}
	}
	space, err := x.currentSpace()
	if err != nil {
		return err
	}
	var claim *wire.ClaimID
	if text := x.r.Header.Get(claimHeader); text != "" {
		handle, err := claimid.Parse(text)
		if err != nil {
			return err
		}
		claim = &handle.Claim
	} else if err := x.checkArrival(&wire.Request{Op: wire.OpBeginPut, Space: space}); err != nil {
		return err
	}
	if err := x.authorize(wire.OpBeginPut); err != nil {
		return err
	}
	var ref valueref.Ref
	err = x.unlessRevoked(func(ctx context.Context) error {
		client, err := x.beginTransfer(ctx, x.r.ContentLength)
		if err == nil {
			ref, err = client.Put(ctx, space, claim, &transfer{exchange: x, control: http.NewResponseController(x.w)})
		}
		return err
	})
	return x.reply(object{"ref": ref.String(), "size": ref.Size}, err)
}

func getValue(x *exchange) error {
	ref, err := valueref.Parse(x.r.PathValue("ref"))
	if err != nil {
		return err
	}
	return x.sendBytes(ref.Size, func(ctx context.Context, client values.Client, body io.Writer) error {
		return client.Fetch(ctx, ref, body)
	})
}

// sendBytes replies with what fetch writes, which has this size.
func (x *exchange) sendBytes(size uint64, fetch func(context.Context, values.Client, io.Writer) error) error {
	body := &transfer{exchange: x, control: http.NewResponseController(x.w), size: size}
	err := x.unlessRevoked(func(ctx context.Context) error {
		client, err := x.beginTransfer(ctx, int64(size))
		if err == nil {
			err = fetch(ctx, client, body)
		}
		return err
	})
	if body.hasBegun {
		return nil // A body that is short of its length tells the caller of the failure.
	}
	return err
}

func deleteValue(x *exchange) error {
	ref, err := valueref.Parse(x.r.PathValue("ref"))
	if err != nil {
		return err
	}
	existed, err := x.values().Delete(x.r.Context(), ref)
	return x.reply(object{"deleted": existed}, err)
}

func listValues(x *exchange) error {
	space, err := x.currentSpace()
	after := valueref.Ref{Space: space}
	if text := x.r.FormValue("after"); text != "" && err == nil {
		after, err = valueref.Parse(text)
	}
	if err != nil {
		return err
	}
	if after.Space != space {
		return errcode.New(errcode.NoSpace, "the reference in `after` is from another space than %.64q, or from before it was emptied", x.r.PathValue("space"))
	}
	page, err := x.values().Page(x.r.Context(), after)
	listed := make([]object, len(page))
	for i, v := range page {
		listed[i] = object{"ref": v.String(), "size": v.Size, "stored": v.At}
	}
	return x.reply(object{"values": listed}, err)
}
