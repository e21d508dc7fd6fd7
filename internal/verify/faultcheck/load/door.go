package load

import (
	"context"
	"time"

	"github.com/shardline/shardline"
)

// door is a way into one space: the Go library, or HTTP. Both end a request with the
// library's errors. An empty id leaves a request unnamed.
type door interface {
	out(ctx context.Context, tuples []shardline.Tuple, id string) error
	// match is "in", "inp", "rd" or "rdp". A take with most above 0 is a batch.
	match(ctx context.Context, op string, p shardline.Pattern, most int, id string) ([]shardline.Tuple, error)
	count(ctx context.Context, p shardline.Pattern) (shardline.Counts, error)
	update(ctx context.Context, u update, id string) (now shardline.Tuple, changed bool, err error)
	claim(ctx context.Context, p shardline.Pattern, t terms) (*claim, error)
	// settle is "finish", which alone has effects, "release", "fail" or "renew".
	settle(ctx context.Context, op string, c *claim, e effects) error
	steering
	overseeing
}

// The kinds of update, by their names in HTTP.
const (
	add     = "add"
	keepMax = "keep_max"
	keepMin = "keep_min"
	swap    = "swap"
	set     = "set"
)

type update struct {
	kind                     string
	pattern                  shardline.Pattern
	field                    int
	delta                    int64
	tuple, expected, initial shardline.Tuple
}

type effects struct {
	outs    []shardline.Tuple
	updates []update
	// schedule is that of a finish's outs. A release or fail gives its delay to the job.
	schedule
	// scheduled are further outs, which only the library can send.
	scheduled []shardline.Scheduled
}

// terms are a claim's. One made over HTTP is always detached.
type terms struct {
	lease, maxAge time.Duration
	detached      bool
}

// claimTries keeps jobs from being parked.
const claimTries = 1000

type claim struct {
	id       string
	tuple    shardline.Tuple
	failures int
	priority int
	// library is nil for a claim that was made over HTTP, or handed to another client.
	library *shardline.Claim
}

func (c *claim) handedOver() *claim { return &claim{id: c.id, tuple: c.tuple, failures: c.failures} }

func (c *claim) describe() any {
	if c == nil {
		return nil
	}
	return []any{c.tuple, c.failures}
}

type libraryDoor struct{ *shardline.Client }

func (d libraryDoor) out(ctx context.Context, tuples []shardline.Tuple, id string) error {
	return d.OutMany(ctx, tuples, shardline.WithID(id))
}

func (d libraryDoor) match(ctx context.Context, op string, p shardline.Pattern, most int, id string) (_ []shardline.Tuple, err error) {
	var t shardline.Tuple
	p = withRanges(p)
	switch name := shardline.WithID(id); {
	case op == "in" && most > 0:
		return d.InMany(ctx, p, most, name)
	case op == "inp" && most > 0:
		return d.InpMany(ctx, p, most, name)
	case op == "in":
		t, err = d.In(ctx, p, name)
	case op == "inp":
		t, _, err = d.Inp(ctx, p, name)
	case op == "rd":
		t, err = d.Rd(ctx, p)
	default:
		t, _, err = d.Rdp(ctx, p)
	}
	if t == nil {
		return nil, err
	}
	return []shardline.Tuple{t}, err
}

func (d libraryDoor) count(ctx context.Context, p shardline.Pattern) (shardline.Counts, error) {
	return d.Count(ctx, withRanges(p))
}

func (d libraryDoor) update(ctx context.Context, u update, id string) (shardline.Tuple, bool, error) {
	return d.Update(ctx, u.forLibrary(), shardline.WithID(id))
}

func (d libraryDoor) claim(ctx context.Context, p shardline.Pattern, t terms) (*claim, error) {
	options := []shardline.Option{shardline.WithLease(t.lease), shardline.WithMaxAge(t.maxAge), shardline.WithTries(claimTries)}
	if t.detached {
		options = append(options, shardline.Detached())
	}
	c, err := d.Claim(ctx, withRanges(p), options...)
	return fromLibrary(c), err
}

func fromLibrary(c *shardline.Claim) *claim {
	if c == nil {
		return nil
	}
	return &claim{c.ID(), c.Tuple, c.Failures, c.Priority, c}
}

func (d libraryDoor) settle(ctx context.Context, op string, c *claim, e effects) (err error) {
	held := c.library
	if held == nil {
		if held, err = d.ResumeClaim(c.id); err != nil {
			return err
		}
	}
	switch op {
	case "finish":
		return held.Finish(ctx, e.forLibrary(), e.options()...)
	case "release":
		return held.Release(ctx, e.options()...)
	case "fail":
		_, err = held.Fail(ctx, "on purpose", e.options()...)
		return err
	default:
		return held.Renew(ctx)
	}
}

func (u update) forLibrary() (converted shardline.Update) {
	switch u.kind {
	case add:
		converted = shardline.Add(withRanges(u.pattern), u.field, u.delta)
	case keepMax:
		converted = shardline.KeepMax(u.pattern, u.field, u.tuple)
	case keepMin:
		converted = shardline.KeepMin(u.pattern, u.field, u.tuple)
	case set:
		return shardline.Set(u.pattern, u.tuple)
	default:
		converted = shardline.Swap(u.pattern, u.expected, u.tuple)
	}
	return converted.OrCreate(u.initial)
}

func (e effects) forLibrary() shardline.Effects {
	converted := shardline.Effects{Outs: e.outs, Scheduled: e.scheduled}
	if e.then != nil {
		converted.Outs, converted.Groups = nil, []shardline.Group{{Members: e.outs, Then: e.then}}
	}
	for _, u := range e.updates {
		converted.Updates = append(converted.Updates, u.forLibrary())
	}
	return converted
}
