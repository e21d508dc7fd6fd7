package main

import (
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/depth"
)

type goDoor struct{ client *shardline.Client }

func (d goDoor) do(ctx context.Context, op string, input []byte) ([]byte, time.Duration, error) {
	tuples := decode(input)
	began := time.Now()
	got, err := d.call(ctx, op, tuples)
	took := time.Since(began)
	return encode(got...), took, err
}

func (d goDoor) call(ctx context.Context, op string, tuples []shardline.Tuple) (got []shardline.Tuple, err error) {
	c := d.client
	finishing := func(job shardline.Tuple) shardline.Effects {
		return shardline.Effects{Outs: []shardline.Tuple{{"result", job[1]}}}
	}
	switch op {
	case "out":
		return nil, c.OutMany(ctx, tuples)
	case "in":
		for err == nil && len(got) < len(tuples) {
			var taken []shardline.Tuple
			taken, err = c.InMany(ctx, items, len(tuples))
			got = append(got, taken...)
		}
		return got, err
	case "open in":
		return c.InMany(ctx, open, 1)
	case "rd":
		t, err := c.Rd(ctx, items)
		return append(got, t), err
	case "inp":
		return c.InpMany(ctx, items, 1)
	case "rdp of nothing":
		t, found, err := c.Rdp(ctx, items)
		if found {
			got = append(got, t)
		}
		return got, err
	case "update":
		t, _, err := c.Update(ctx, shardline.Add(total, 1, 1).OrCreate(shardline.Tuple{"total", 0}))
		return append(got, t), err
	case "claim and finish":
		claim, err := c.Claim(ctx, items)
		if err != nil {
			return nil, err
		}
		return append(got, claim.Tuple), claim.Finish(ctx, finishing(claim.Tuple))
	case "count":
		counts, err := c.Count(ctx, items)
		return append(got, shardline.Tuple{"total", int(counts.Waiting)}), err
	case "scan":
		for t, err := range c.Scan(ctx, items) {
			if err != nil {
				return nil, err
			}
			got = append(got, t)
		}
		return got, nil
	case "work", "work ahead":
		ahead := map[string]int{"work": 0, "work ahead": depth.Most}[op]
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		left := len(tuples)
		return nil, c.Work(ctx, items, func(_ context.Context, job shardline.Tuple) (shardline.Effects, error) {
			left--
			if left == 0 {
				stop()
			}
			return finishing(job), nil
		}, shardline.WithAhead(ahead))
	}
	return nil, errors.ErrUnsupported
}
