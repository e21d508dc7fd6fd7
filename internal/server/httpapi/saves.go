package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/client/values"
	"github.com/shardline/shardline/internal/protocol/claimid"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// claimInHeader returns the claim that a request on a job's state names, and the path's space.
func (x *exchange) claimInHeader(op wire.Op) (space uint64, claim wire.ClaimID, err error) {
	text := x.r.Header.Get(claimHeader)
	if text == "" {
		return 0, claim, errcode.New(errcode.Invalid, "give the job's claim in the header %s", claimHeader)
	}
	handle, err := claimid.Parse(text)
	if err == nil {
		err = x.authorize(op)
	}
	if err == nil {
		space, err = x.currentSpace()
	}
	return space, handle.Claim, err
}

func saveState(x *exchange) error {
	query := x.r.URL.Query()
	serial, err := strconv.ParseUint(query.Get("serial"), 10, 64)
	if err != nil || serial == 0 {
		return errcode.New(errcode.Invalid, "give ?serial= in the URL, and count the claim's saves from 1")
	}
	ran, err := strconv.ParseUint(cmp.Or(query.Get("ran_ms"), "0"), 10, 64)
	if err != nil || ran > maxMillis {
		return errcode.New(errcode.Invalid, "ran_ms is a whole number from 0 to %d", maxMillis)
	}
	space, claim, err := x.claimInHeader(wire.OpSettle)
	if err != nil {
		return err
	}
	return x.reply(object{}, x.unlessRevoked(func(ctx context.Context) error {
		client, err := x.beginTransfer(ctx, x.r.ContentLength)
		if err != nil {
			return err
		}
		body := &transfer{exchange: x, control: http.NewResponseController(x.w)}
		return client.Save(ctx, space, claim, serial, time.Duration(ran)*time.Millisecond, body)
	}))
}

func getState(x *exchange) error {
	space, claim, err := x.claimInHeader(wire.OpGetState)
	if err != nil {
		return err
	}
	saved, err := x.values().LastSave(x.r.Context(), space, claim)
	if err != nil {
		return err
	}
	return x.sendBytes(saved.Size, func(ctx context.Context, client values.Client, body io.Writer) error {
		return client.Saved(ctx, space, claim, saved, body)
	})
}

// appendSaved describes the save of a claimed or parked job, if it has one.
func appendSaved(dst []byte, saved *wire.Saved) []byte {
	if saved == nil {
		return dst
	}
	return fmt.Appendf(dst, `,"saved":{"size":%d,"ran_ms":%d}`, saved.Size, saved.RanMillis)
}

func readAfresh(m *members, r *wire.Request) { m.decode("afresh", &r.Afresh, "true or false") }
