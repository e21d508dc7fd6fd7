package loop

import (
	"context"
	"errors"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/sys/pace"
)

// ErrWorkerBroken ends a loop whose machine fails every job. The library documents it under the same name.
var ErrWorkerBroken = errors.New("this worker seems broken")

var errGoexit = errors.New("a handler has ended its goroutine by runtime.Goexit")

// reaction is what a loop does when one of its own requests fails. Python's loops do the same, since
// both are held to testdata/vectors/loop_errors.json.
type reaction uint8

const (
	// ends is for what no waiting mends. It also follows the next two if the request was about no job.
	ends reaction = iota
	failsJob
	dropsJob
	// waits repeats the request. That is safe even if it has run: a claim ends only once, and one that nobody has runs out.
	waits
)

// reactions has the errors that are not the cluster's trouble, for which a loop always waits.
var reactions = map[errcode.Code]reaction{
	errcode.Timeout: waits, errcode.WrongTag: waits,
	errcode.ClaimLost: dropsJob, errcode.NoSpace: dropsJob,
	errcode.Invalid: failsJob, errcode.TooLarge: failsJob, errcode.Overflow: failsJob, errcode.NoValue: failsJob,
}

func reactionTo(err error) reaction {
	if errcode.IsTrouble(err) {
		return waits
	}
	if known, ok := errors.AsType[*errcode.Error](err); ok {
		return reactions[known.Code]
	}
	return ends
}

// claimIsGone reports whether err says that a claim needs no ending.
func claimIsGone(err error) bool { return reactionTo(err) == dropsJob }

// passing reports whether a request that returned err is worth repeating.
func (l *loop) passing(err error) bool {
	return reactionTo(err) == waits && !l.space.Session.HasEnded()
}

// insist repeats a request for as long as its errors are passing, or until ctx ends.
func (l *loop) insist(ctx context.Context, request func() error) error {
	for {
		if err := request(); !l.passing(err) || !pace.Sleep(ctx, retryPause) {
			return err
		}
	}
}
