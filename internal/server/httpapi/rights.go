package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// recheckEvery is how often the token of a body that is under way is looked at again.
const recheckEvery = time.Second

// Authorize fails unless a token may use an operation in the space of this name. An empty name stands for any.
// The node checks every request too, but sees it only once its body has arrived.
type Authorize func(token string, op wire.Op, space string) error

func (x *exchange) authorize(op wire.Op) error {
	return x.handler.authorize(BearerToken(x.r), op, x.r.PathValue("space"))
}

// unlessRevoked runs a transfer that goes at the caller's pace, and breaks it off if the token is revoked meanwhile.
func (x *exchange) unlessRevoked(transfer func(context.Context) error) error {
	ctx, cancel := context.WithCancel(x.r.Context())
	defer cancel()
	var (
		mu      sync.Mutex
		timer   *time.Timer
		refusal error
	)
	mu.Lock()
	timer = time.AfterFunc(recheckEvery, func() {
		err := x.handler.authorize(BearerToken(x.r), wire.OpPing, "")
		mu.Lock()
		defer mu.Unlock()
		if timer == nil {
			return
		}
		// This is repeated, since the transfer may just be setting deadlines of its own.
		if refusal = cmp.Or(refusal, err); refusal != nil {
			cancel()
			control := http.NewResponseController(x.w)
			_, _ = control.SetReadDeadline(time.Now()), control.SetWriteDeadline(time.Now()) // A closed connection needs none.
		}
		timer.Reset(recheckEvery)
	})
	mu.Unlock()
	err := transfer(ctx)
	mu.Lock()
	defer mu.Unlock()
	timer.Stop()
	if timer = nil; err == nil {
		return nil
	}
	return cmp.Or(refusal, err)
}
