package results

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/sys/pace"
)

// mostRetriedFields bounds the ints in which a repeated finish may differ from the first. Each doubles its tries.
const mostRetriedFields = 10

// Finish ends a claim that another process made, with its results widened as a worker's are. [Merger.Settle] must follow if it succeeds.
// It waits for other workers during at most half of ctx's time, and must not run beside another call.
func (m *Merger) Finish(ctx context.Context, claim *shardline.Claim, results []shardline.Tuple, opts ...shardline.Option) (err error) {
	if deadline, ok := ctx.Deadline(); ok {
		m.waitsUntil = time.Now().Add(time.Until(deadline) / 2)
	}
	families, widened, done := m.note(ctx, results), cloneAll(results), func() {}
	if len(m.known()) > 0 && claim.Renew(ctx) == nil { // a lost claim must change nothing
		renewing, stop := context.WithCancel(ctx)
		go keepRenewing(renewing, claim)
		done = m.Widen(ctx, widened)
		stop()
	}
	err = claim.Finish(ctx, m.rules.Effects(widened), opts...)
	// An earlier run with the same request ID may have made floats of other ints, and only its arguments get its answer.
	ints := intFields(families, results)
	for mix := 0; errors.Is(err, shardline.ErrIDMismatch) && len(ints) > 0 && mix < 1<<min(len(ints), mostRetriedFields); mix++ {
		widened = cloneAll(results)
		for bit, field := range ints {
			for i, f := range families {
				if f == field.family && mix>>bit&1 == 1 {
					m.convert(widened[i], 1<<field.index)
				}
			}
		}
		err = claim.Finish(ctx, m.rules.Effects(widened), opts...)
	}
	if done(); err != nil {
		m.removeNotices(ctx)
	}
	return err
}

// keepRenewing keeps a claim while its finish waits for other workers.
func keepRenewing(ctx context.Context, claim *shardline.Claim) {
	for pace.Sleep(ctx, limits.MinLease/4) {
		_ = claim.Renew(ctx) // the finish reports a lost claim
	}
}

type familyField struct {
	family *family
	index  int
}

// intFields returns the fields in which a result with a rule has an int. Those that have become floats are first.
func intFields(families []*family, results []shardline.Tuple) (fields []familyField) {
	for i, f := range families {
		for index, value := range results[i] {
			field := familyField{f, index}
			switch _, isInt := value.(int64); {
			case f == nil || !isInt || slices.Contains(fields, field):
			case f.floats.Load()>>index&1 == 1:
				fields = slices.Insert(fields, 0, field)
			default:
				fields = append(fields, field)
			}
		}
	}
	return fields
}

func cloneAll(results []shardline.Tuple) []shardline.Tuple {
	clones := make([]shardline.Tuple, len(results))
	for i, result := range results {
		clones[i] = slices.Clone(result)
	}
	return clones
}
