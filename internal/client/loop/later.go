package loop

import (
	"errors"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/health"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// DefaultLater is the delay of a program or a child that names none.
const DefaultLater = 10 * time.Second

// shortestLater keeps a job from spinning between its bag and a worker.
const shortestLater = 100 * time.Millisecond

// latersAtOnce bounds the requests by which a batch hands its jobs back.
const latersAtOnce = 128

// Later is the error of a handler whose job should run again after this long. It is neither a failure nor a success, so
// it costs no try, and tells the loop nothing about the health of its machine.
type Later time.Duration

func (d Later) Error() string { return fmt.Sprintf("it asked to run again in %v", d.delay()) }

func (d Later) delay() time.Duration { return min(max(time.Duration(d), shortestLater), limits.Delay) }

// IsLater reports whether err is or wraps a [Later].
func IsLater(err error) bool {
	_, isLater := errors.AsType[Later](err)
	return isLater
}

// sayLater ends the claim of a job whose handler has returned a [Later].
func (l *loop) sayLater(claim *claimed.Job, cause error) (verdict health.Verdict, err error) {
	later, _ := errors.AsType[Later](cause)
	request := wire.Request{Op: wire.OpRelease, IsLater: true, DelayMillis: delayMillis(later.delay())}
	if claim.IsSecondCopy { // Its first run goes on, and may be offered again.
		verdict.Pause = retryPause
	} else {
		l.delay(later.delay())
	}
	err = l.insist(l.ending, func() error {
		_, err := claim.Call(l.ending, new(request))
		return err
	})
	return verdict, l.ended(claim, JobReleased, cause, err)
}
