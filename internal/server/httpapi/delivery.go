package httpapi

import (
	"context"
	"net/http"
	"time"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// releaseWait is how long a request waits for the release of its claims.
const releaseWait = time.Second

// deliver writes a reply. A request with an ID keeps its answer for a repeat. A claim without one is released if its caller
// is known to have gone, and otherwise runs out.
func (x *exchange) deliver(request *wire.Request, reply *wire.Reply, print func() any) error {
	var unnamed []wire.ClaimID
	if request.Op == wire.OpClaim && request.Name == "" {
		unnamed = reply.Claims
	}
	// A caller that has only shut its sending side looks gone, but may still be reading.
	if len(unnamed) > 0 && x.r.Context().Err() != nil {
		return x.release(request.Space, unnamed)
	}
	if x.writeReply(reply, print) != nil && len(unnamed) > 0 {
		_ = x.release(request.Space, unnamed) // nobody is left to tell
	}
	return nil
}

// writeReply counts a large reply until it is written, and keeps only its body meanwhile.
func (x *exchange) writeReply(reply *wire.Reply, print func() any) error {
	u, size := x.handler.unwritten, len(reply.Tuples)+len(reply.Reads)
	if size < largeReplyBytes {
		return write(x.w, http.StatusOK, print())
	}
	printed := charge(&u.printing, printedCopies*size)
	defer printed()
	body, release := u.share(encodeBody(print()))
	defer release()
	*reply = wire.Reply{}
	printed()
	return u.send(x.w, body)
}

// release hands back the claims of a caller that has gone, and returns the error of its request.
func (x *exchange) release(space uint64, claims []wire.ClaimID) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(x.r.Context()), releaseWait)
	defer cancel()
	var releases []session.Awaited
	for _, claim := range claims {
		releases = append(releases, x.session.Start(ctx, wire.Request{Op: wire.OpRelease, Space: space, Claim: &claim}))
	}
	ending := errcode.New(errcode.Timeout, "the client hung up, so what it had claimed was put back")
	for _, await := range releases {
		if _, err := await(); err != nil {
			ending = errcode.New(errcode.OutcomeUnknown, "the client hung up, and its claims may last until their leases end")
		}
	}
	return ending
}
