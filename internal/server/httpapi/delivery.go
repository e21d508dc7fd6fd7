package httpapi

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// undoWait is how long a request waits for its undo. The session then carries on with it.
const undoWait = time.Second

type presenceKey struct{}

// WithPresence gives the requests of a connection a way to ask whether their caller is still there.
// It is asked before anything of a reply is written, and only if that reply would take something away.
func WithPresence(ctx context.Context, isThere func(context.Context) bool) context.Context {
	return context.WithValue(ctx, presenceKey{}, isThere)
}

// callerIsThere is false for a caller that has only shut its sending side. That looks gone but may
// still be reading, so it must not be sent a tuple that is put back.
func (x *exchange) callerIsThere() bool {
	ctx := x.r.Context()
	isThere, canAsk := ctx.Value(presenceKey{}).(func(context.Context) bool)
	return ctx.Err() == nil && (!canAsk || isThere(ctx))
}

// deliver writes a reply, or else hands back what it has taken. A request with an ID keeps its answer for a retry.
func (x *exchange) deliver(request *wire.Request, d *session.Delivery, print func() any) error {
	takes := d.CanUndo() || request.Op == wire.OpClaim && request.Name == ""
	if takes && !x.callerIsThere() {
		if err := x.handBack(request, d); err != nil {
			return err
		}
		return errcode.New(errcode.Timeout, "the client hung up, so what it had taken was put back")
	}
	if x.writeReply(d, takes, print) != nil && takes {
		_ = x.handBack(request, d) // nobody is left to tell
	}
	return nil
}

// writeReply counts a large reply until it is written. Unless it may have to be handed back, only its body is kept.
func (x *exchange) writeReply(d *session.Delivery, takes bool, print func() any) error {
	u, size := x.handler.unwritten, len(d.Tuples)+len(d.Reads)
	if size < largeReplyBytes {
		return write(x.w, http.StatusOK, print())
	}
	printed := charge(&u.printing, printedCopies*size)
	defer printed()
	body, release := u.share(encodeBody(print()))
	defer release()
	if takes {
		defer charge(&u.used, size)()
	} else {
		d.Reply = wire.Reply{}
	}
	printed()
	return u.send(x.w, body)
}

// handBack undoes a take, or releases claims. A claim that is not released runs out.
func (x *exchange) handBack(request *wire.Request, d *session.Delivery) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(x.r.Context()), undoWait)
	defer cancel()
	var releases []session.Awaited
	for _, claim := range d.Claims {
		releases = append(releases, x.session.Start(ctx, wire.Request{Op: wire.OpRelease, Space: request.Space, Claim: &claim}))
	}
	var unreleased error
	for _, await := range releases {
		if _, err := await(); err != nil {
			unreleased = errcode.New(errcode.OutcomeUnknown, "the client hung up, and its claims may last until their leases end")
		}
	}
	err := d.Undo(ctx, 0)
	if err != nil && !errors.Is(err, context.DeadlineExceeded) {
		slog.Error("could not put back tuples that an HTTP caller did not get", "error", err, "tuples", string(newPrinter(false).appendTuples(nil, d.Tuples)))
	}
	return cmp.Or(err, unreleased)
}
