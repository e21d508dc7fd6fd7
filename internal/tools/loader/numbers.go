package loader

import (
	"context"
	"errors"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// highestFirstNumber leaves room for the rows of any load.
const highestFirstNumber = 1 << 62

// firstFreeNumber returns the first number above those of earlier loads, also of those whose jobs
// were moved here, and of the jobs that have come into the load's bag in another way.
func (l *load) firstFreeNumber(ctx context.Context) (uint64, error) {
	free := l.ledger.nextNumber()
	if !l.Number {
		return free, nil
	}
	free = max(free, l.movedIn)
	// No number from free on is in use once the doubling steps have ended, and halving then finds the lowest such.
	lowest := free
	for step := uint64(1); ; step *= 2 {
		used, err := l.hasNumberFrom(ctx, free)
		if err != nil {
			return 0, err
		}
		if !used {
			break
		}
		if free >= highestFirstNumber {
			return 0, errors.New("the bag has a job whose number is too high to count on from; leave out --number")
		}
		lowest, free = free+1, min(free+step, highestFirstNumber)
	}
	for lowest < free {
		middle := lowest + (free-lowest)/2
		switch used, err := l.hasNumberFrom(ctx, middle); {
		case err != nil:
			return 0, err
		case used:
			lowest = middle + 1
		default:
			free = middle
		}
	}
	return free, nil
}

// noteMovedIn reads which numbers moves have brought into the space, and reports whether there are higher ones than it knew.
func (l *load) noteMovedIn(ctx context.Context) (rose bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, l.space.MaxWait)
	defer cancel()
	known := l.movedIn
	all, err := l.space.Session.ReadNumbers(ctx, l.space.ID, session.MovedIn+l.name)
	l.ledger.moves = all.MovedIn
	for _, numbers := range all.Numbers {
		l.movedIn = max(l.movedIn, uint64(numbers.End()))
	}
	return l.Number && l.movedIn > known, err
}

// hasNumberFrom asks by a count, since only that covers claimed, delayed and parked jobs too.
func (l *load) hasNumberFrom(ctx context.Context, first uint64) (bool, error) {
	fields := []any{l.name, tuple.Where(tuple.Int).Ge(int64(first))}
	for _, f := range l.shape.Fields {
		fields = append(fields, f.Kind)
	}
	pattern, err := tuple.Append(nil, fields...)
	if err != nil {
		return false, err
	}
	reply, err := l.space.Call(ctx, wire.Request{Op: wire.OpCount, Pattern: pattern})
	return reply.Count+reply.Claimed+reply.Parked > 0, err
}
