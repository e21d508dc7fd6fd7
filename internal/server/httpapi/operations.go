package httpapi

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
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
	"out":         {wire.OpOut, readers{requireTuples, readTuples, readSchedule, readID}, printer.replyEmpty},
	"in":          {wire.OpIn, readers{readPattern, readMax, readID, requireID}, printer.replyTuples},
	"inp":         {wire.OpInp, readers{readPattern, readMax, readID, requireID}, printer.replyTuples},
	"acknowledge": {wire.OpAcknowledge, readers{readPattern, readMax, readID}, printer.replyEmpty},
	"rd":          {wire.OpRd, readers{readPattern, ignoreID}, printer.replyTuples},
	"rdp":         {wire.OpRdp, readers{readPattern, ignoreID}, printer.replyTuples},
	"update":      {wire.OpUpdate, readers{readUpdate, readID}, printer.replyUpdate},
	"claim":       {wire.OpClaim, readers{readPattern, readLease, readTemplates, readID}, printer.replyClaims},
	"finish":      {wire.OpFinish, readers{readTuples, readSchedule, readUpdates, readFinished, readID}, printer.replyEmpty},
	"release":     {wire.OpRelease, readers{readClaim, readDelay, readID}, printer.replyEmpty},
	"fail":        {wire.OpFail, readers{readClaim, readError, readDelay, readID}, printer.replyFail},
	"renew":       {wire.OpRenew, readers{readClaim, ignoreID}, printer.replyEmpty},
	"count":       {wire.OpCount, readers{readPattern, ignoreID}, printer.replyCounts},
	"scan":        {wire.OpScan, readers{readPattern, readMax, defaultMax(defaultPage), readCursor}, printer.replyPage},
	"watch":       {wire.OpWatch, readers{readPattern, readMax, defaultMax(defaultPage), readWatchCursor, ignoreID}, printer.replyPage},
	"top":         {wire.OpTop, readers{readPattern, readRanking, readMax, defaultMax(defaultTop), ignoreID}, printer.replyTop},
	"held":        {wire.OpHeld, readers{readPattern, readMax, defaultMax(defaultPage), readCursor, ignoreID}, printer.replyHeld},
	"take_back":   {wire.OpSettle, readers{readTakenBack, readID}, printer.replyEmpty},
	"parked":      {wire.OpScan, readers{inParked, readPattern, readMax, defaultMax(defaultPage), readCursor}, printer.replyParked},
	"requeue":     {wire.OpRequeue, readers{readPattern, readMax, defaultMax(limits.BatchTuples), readWalk, readAfresh, readID}, replyChanged("requeued")},
	"move":        {wire.OpMove, readers{readPattern, readTarget, readMax, defaultMax(limits.BatchTuples), readWalk, readID}, replyChanged("moved")},
	"cancel":      {wire.OpInp, readers{inDelayed, readPattern, readMax, defaultMax(limits.BatchTuples), readWalk, readID, requireCancelID}, replyChanged("removed")},
	"wait":        {wire.OpWait, readers{readPattern, readStages, readAllowEmpty, ignoreID}, printer.replyWaited},
	"bag":         {wire.OpBag, readers{readPattern, ignoreID}, printer.replyBody},
	"set_bag":     {wire.OpSetBag, readers{readPattern, readBagSettings}, printer.replyBody},
}

func operationNames() string { return strings.Join(slices.Sorted(maps.Keys(operations)), ", ") }

// waitsForMatch reports whether op may rightly take any length of time.
func waitsForMatch(op wire.Op) bool {
	return slices.Contains([]wire.Op{wire.OpIn, wire.OpRd, wire.OpUpdate, wire.OpClaim, wire.OpWait, wire.OpWatch}, op)
}

// firstLookWait is how long a take's shard has to say whether there is a match, however short the take's time-out is.
const firstLookWait = time.Second

func (o operation) serve(x *exchange) error {
	request := &wire.Request{Op: o.op}
	var timeout time.Duration
	var exact, strictTypes bool
	err := x.readBody(o.op, func(m *members) {
		for _, read := range o.read {
			read(m, request)
		}
		timeout = time.Duration(m.number("timeout_ms", 0, maxMillis)) * time.Millisecond
		x.readSpaceID(m, request)
		m.decode("exact", &exact, "true or false")
		if o.op == wire.OpTop {
			m.decode("strict_types", &strictTypes, "true or false")
		}
	})
	if err != nil {
		return err
	}
	if timeout == 0 && !waitsForMatch(o.op) {
		timeout = limits.HTTPTimeout
	}
	// The session dies with this node, so it could not fetch what a waiting take has won after a crash.
	request.Offers = o.op == wire.OpIn || o.op == wire.OpClaim
	if request.Offers && timeout > 0 && timeout < firstLookWait {
		request.PatienceMillis, timeout = uint32(timeout.Milliseconds()), firstLookWait
	}
	if o.op == wire.OpScan || o.op == wire.OpHeld { // A short page gets its caller further than a time-out.
		request.PatienceMillis = uint32(min(timeout, limits.HTTPTimeout).Milliseconds() * 3 / 4)
	}
	ctx := x.r.Context()
	if waitsForMatch(o.op) {
		x.leaveRoom()
		var leave func()
		ctx, leave = x.handler.waiters.join(ctx)
		defer leave()
		x.waiting = ctx
	}
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	if request.Area == wire.Delayed {
		return o.serveCancel(ctx, x, request)
	}
	if o.op == wire.OpWait {
		return o.serveWait(ctx, x, request)
	}
	if o.op == wire.OpTop {
		return o.serveTop(ctx, x, request, strictTypes, newPrinter(exact))
	}
	d, err := x.callInSpace(ctx, request)
	if err != nil {
		return err
	}
	if len(d.Refusals) > 0 {
		return &errcode.Error{Code: errcode.Code(d.Refusals[0].Code), Message: d.Refusals[0].Message}
	}
	if pinsCursor(o.op) {
		d.Cursor = wire.PinCursor(request.Space, d.Cursor)
	}
	if len(request.Reads) > 0 {
		x.completeReads(ctx, request, d)
	}
	return x.deliver(request, d, func() any { return o.reply(newPrinter(exact), request, d) })
}

// serveCancel removes a batch of delayed matches, so that none escapes by falling due, or else
// a batch of waiting ones. With a cursor, the gateway sees to both. Nothing is put back after a hang-up.
func (o operation) serveCancel(ctx context.Context, x *exchange, request *wire.Request) error {
	request.Discard = true
	waiting := *request
	waiting.Area, waiting.Walk, request.OrWaiting = wire.Waiting, false, true
	waiting.Name = fmt.Sprintf("cancel %x", sha256.Sum256([]byte(request.Name))) // An ID names only one request.
	d, err := x.callInSpace(ctx, request)
	if err == nil && !d.Walked && d.EndsWalk() {
		d, err = x.callInSpace(ctx, &waiting)
	}
	if err != nil {
		return err
	}
	d.Cursor = wire.PinCursor(request.Space, d.Cursor)
	return x.deliver(request, d, func() any { return o.reply(newPrinter(false), request, d) })
}

// callInSpace runs request in the space that the path names now. The session may
// remember the ID from before that space was emptied, or dropped and made again.
func (x *exchange) callInSpace(ctx context.Context, request *wire.Request) (*wire.Reply, error) {
	name, namedSpace := x.r.PathValue("space"), request.Space // that of a claim or cursor
	isLaterPage := len(request.Cursor) > 0 && pinsCursor(request.Op)
	if isLaterPage && namedSpace == 0 {
		x.session.ForgetSpace(name)
	}
	for retried := false; ; retried = true {
		var reply wire.Reply
		var err error
		if request.Space, err = x.spaceID(ctx); err != nil {
			return nil, err
		}
		if request.Op == wire.OpMove && len(request.Body) > 0 {
			request.ToSpace, err = x.targetID(ctx, request, retried)
			// Without a target, the node can still give a repeated move its first answer.
			mayRepeat := request.Name != "" && errors.Is(err, &errcode.Error{Code: errcode.NoSpace})
			if err != nil && !mayRepeat {
				return nil, err
			}
		}
		switch {
		case (request.Claim != nil || len(request.Groups) > 0) && request.Space != namedSpace:
			x.session.ForgetSpace(name)
			err = errcode.New(errcode.ClaimLost, "the claim is from another space than %.64q, or from before it was emptied", name)
		case isLaterPage && namedSpace != 0 && request.Space != namedSpace:
			x.session.ForgetSpace(name)
			err = errcode.New(errcode.NoSpace, "the cursor is from another space than %.64q, or from before it was emptied", name)
		case request.Op == wire.OpOut && len(request.Tuples) == 0:
			return &wire.Reply{}, nil
		default:
			if namedSpace == 0 {
				if err := x.checkArrival(request); err != nil {
					return nil, err
				}
			}
			reply, err = x.session.CallOrMove(ctx, request)
			if !errors.Is(err, &errcode.Error{Code: errcode.NoSpace}) || isLaterPage && request.Op != wire.OpMove { // A move's target may just have gone.
				return &reply, err
			}
		}
		if retried {
			return nil, err
		}
	}
}
