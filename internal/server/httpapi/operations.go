package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// operation is one POST /v1/spaces/{space}/{operation}.
type operation struct {
	op    wire.Op
	read  readers
	reply func(printer, *wire.Request, *wire.Reply) json.RawMessage
}

type readers []func(*members, *wire.Request)

const (
	defaultPage = 1000
	defaultTop  = 10
	// maxMillis is ten years, far from overflowing a time.Duration.
	maxMillis = 10 * 365 * 24 * 3600 * 1000
)

var operations = map[string]operation{
	"out":       {wire.OpOut, readers{requireTuples, readTuples, readSchedule, readID}, printer.replyEmpty},
	"in":        {wire.OpIn, readers{readPattern, readMax, readID}, printer.replyTuples},
	"inp":       {wire.OpInp, readers{readPattern, readMax, readID}, printer.replyTuples},
	"rd":        {wire.OpRd, readers{readPattern, ignoreID}, printer.replyTuples},
	"rdp":       {wire.OpRdp, readers{readPattern, ignoreID}, printer.replyTuples},
	"update":    {wire.OpUpdate, readers{readUpdate, readID}, printer.replyUpdate},
	"claim":     {wire.OpClaim, readers{readPattern, readLease, readTemplates, readID}, printer.replyClaims},
	"finish":    {wire.OpFinish, readers{readTuples, readSchedule, readUpdates, readFinished, readID}, printer.replyEmpty},
	"release":   {wire.OpRelease, readers{readClaim, readDelay, readID}, printer.replyEmpty},
	"fail":      {wire.OpFail, readers{readClaim, readError, readDelay, readID}, printer.replyFail},
	"renew":     {wire.OpRenew, readers{readClaim, ignoreID}, printer.replyEmpty},
	"count":     {wire.OpCount, readers{readPattern, ignoreID}, printer.replyCounts},
	"scan":      {wire.OpScan, readers{readPattern, readMax, defaultMax(defaultPage), readCursor}, printer.replyPage},
	"top":       {wire.OpTop, readers{readPattern, readRanking, readMax, defaultMax(defaultTop), ignoreID}, printer.replyTuples},
	"held":      {wire.OpHeld, readers{readPattern, readMax, defaultMax(defaultPage), readCursor, ignoreID}, printer.replyHeld},
	"take_back": {wire.OpSettle, readers{readTakenBack, readID}, printer.replyEmpty},
	"parked":    {wire.OpScan, readers{inParked, readPattern, readMax, defaultMax(defaultPage), readCursor}, printer.replyParked},
	"requeue":   {wire.OpRequeue, readers{readPattern, readMax, defaultMax(limits.BatchTuples), readID}, printer.replyRequeued},
	"move":      {wire.OpMove, readers{readPattern, readTarget, readMax, defaultMax(limits.BatchTuples), readID}, printer.replyMoved},
	"cancel":    {wire.OpInp, readers{inDelayed, readPattern, readMax, defaultMax(limits.BatchTuples)}, printer.replyCancelled},
	"wait":      {wire.OpWait, readers{readPattern, readStages, ignoreID}, printer.replyEmpty},
}

func operationNames() string { return strings.Join(slices.Sorted(maps.Keys(operations)), ", ") }

// waitsForMatch reports whether op may rightly take any length of time.
func waitsForMatch(op wire.Op) bool {
	return slices.Contains([]wire.Op{wire.OpIn, wire.OpRd, wire.OpUpdate, wire.OpClaim, wire.OpWait}, op)
}

func (o operation) serve(x *exchange) error {
	request := &wire.Request{Op: o.op}
	var timeout time.Duration
	var exact bool
	err := x.readBody(func(m *members) {
		for _, read := range o.read {
			read(m, request)
		}
		timeout = time.Duration(m.number("timeout_ms", 0, maxMillis)) * time.Millisecond
		m.decode("exact", &exact, "true or false")
	})
	if err != nil {
		return err
	}
	if timeout == 0 && !waitsForMatch(o.op) {
		timeout = limits.HTTPTimeout
	}
	ctx := x.r.Context()
	if waitsForMatch(o.op) {
		x.endUpload()
		var leave func()
		ctx, leave = x.handler.waiters.join(ctx)
		defer leave()
	}
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	if request.Area == wire.Delayed {
		return o.serveCancel(ctx, x, request)
	}
	reply, err := x.callInSpace(ctx, request)
	if err != nil {
		return explainCutOff(ctx, err)
	}
	if len(reply.Refusals) > 0 {
		return &errcode.Error{Code: errcode.Code(reply.Refusals[0].Code), Message: reply.Refusals[0].Message}
	}
	if len(request.Reads) > 0 {
		x.completeReads(ctx, request, reply)
	}
	// A client that has only shut its sending side looks gone but may still be
	// reading, so it must not be sent a tuple that is put back.
	if x.r.Context().Err() != nil && x.putBack(request, reply) {
		return errcode.New(errcode.Timeout, "the client hung up, so what it had taken was put back")
	}
	if write(x.w, http.StatusOK, o.reply(newPrinter(exact), request, reply)) != nil {
		x.putBack(request, reply)
	}
	return nil
}

// serveCancel removes a batch of delayed matches, so that none escapes by falling due, or else
// a batch of waiting ones. Nothing is put back after a hang-up.
func (o operation) serveCancel(ctx context.Context, x *exchange, request *wire.Request) error {
	waiting := *request
	waiting.Area = wire.Waiting
	reply, err := x.callInSpace(ctx, request)
	if err == nil && reply.Count == 0 || errors.Is(err, &errcode.Error{Code: errcode.Version}) { // version 1 has no delays
		reply, err = x.callInSpace(ctx, &waiting)
	}
	if err != nil {
		return explainCutOff(ctx, err)
	}
	_ = write(x.w, http.StatusOK, o.reply(newPrinter(false), request, reply)) // nobody is left to tell
	return nil
}

// callInSpace runs request in the space that the path names now. The session may
// remember the ID from before that space was emptied, or dropped and made again.
func (x *exchange) callInSpace(ctx context.Context, request *wire.Request) (*wire.Reply, error) {
	name, claimSpace := x.r.PathValue("space"), request.Space
	for retried := false; ; retried = true {
		var reply *wire.Reply
		var err error
		if request.Space, err = x.session.SpaceID(ctx, name); err != nil {
			return nil, err
		}
		if request.Op == wire.OpMove && len(request.Body) > 0 {
			if request.ToSpace, err = x.session.LookUpSpace(ctx, string(request.Body)); err != nil {
				return nil, err
			}
		}
		if request.DelayMillis > 0 { // version 1 would ignore it
			if err := x.session.Require(ctx, wire.Version2); err != nil {
				return nil, err
			}
		}
		switch {
		case (request.Claim != nil || len(request.Groups) > 0) && request.Space != claimSpace:
			x.session.ForgetSpace(name)
			err = errcode.New(errcode.ClaimLost, "the claim is from another space than %.64q, or from before it was emptied", name)
		case request.Op == wire.OpOut && len(request.Tuples) == 0:
			return &wire.Reply{}, nil
		default:
			if reply, err = x.session.Do(ctx, request); !errors.Is(err, &errcode.Error{Code: errcode.NoSpace}) || len(request.Cursor) > 0 {
				return reply, err
			}
		}
		if retried {
			return nil, err
		}
	}
}

// putBack undoes a take or claim whose reply cannot be delivered, and reports
// whether there was one. A request with an ID keeps its answer for a retry.
func (x *exchange) putBack(request *wire.Request, reply *wire.Reply) bool {
	var undo []wire.Request
	switch {
	case request.Name != "" || len(reply.Tuples) == 0:
	case request.Op == wire.OpIn || request.Op == wire.OpInp:
		undo = append(undo, wire.Request{Op: wire.OpOut, Space: request.Space, Tuples: reply.WriteBack()})
	case request.Op == wire.OpClaim:
		for _, claim := range reply.Claims {
			undo = append(undo, wire.Request{Op: wire.OpRelease, Space: request.Space, Claim: &claim})
		}
	}
	var undone sync.WaitGroup
	for _, request := range undo {
		undone.Go(func() { x.insist(&request) })
	}
	undone.Wait()
	return len(undo) > 0
}

// insist repeats an undo for as long as it is refused for a reason that passes.
// Closing the session ends it.
func (x *exchange) insist(request *wire.Request) {
	for {
		_, err := x.session.Call(context.WithoutCancel(x.r.Context()), request)
		if err == nil {
			return
		}
		if code := errcode.From(err).Code; code == errcode.Overloaded || code == errcode.DiskFull {
			time.Sleep(time.Second)
			continue
		} else if request.Op == wire.OpOut && code != errcode.NoSpace {
			tuples := request.Tuples
			if wire.StartsWithSchedule(tuples) {
				_, tuples, _ = wire.CutSchedule(tuples) // putBack has encoded it
			}
			slog.Error("could not put back tuples taken by an HTTP client that hung up",
				"error", err, "tuples", string(newPrinter(false).appendTuples(nil, tuples)))
		}
		return
	}
}
