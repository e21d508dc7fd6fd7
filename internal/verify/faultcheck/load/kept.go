package load

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// keptParameter is large enough for clients to keep it. One writer replaces it, and jobs read it.
type keptParameter struct {
	*register
	clients []*client
	size    int
}

func startKept(r *Run) (audit func()) {
	const jobsPerChange, callers = 3, 3
	for i, size := range []int{limits.ReadBytes + 1, limits.ClaimReadBytes + 1} {
		p := &keptParameter{register: &register{Verdict: r.Verdict, name: fmt.Sprint("kept-", i), gap: -1}, size: size}
		p.clients = [][]*client{r.plain, r.keyed}[i]
		p.clients = p.clients[:min(len(p.clients), 2)] // so that a client often has the version before
		p.replace()
		r.repeat(r.OpsPerSecond/500, p.replace)
		r.repeat(r.OpsPerSecond/500*jobsPerChange, func() {
			c := pick(p.clients)
			atOnce(slices.Repeat([]func(){func() { p.runJob(c) }}, callers)...)
		})
	}
	return func() {}
}

func (p *keptParameter) pattern() shardline.Pattern {
	return shardline.Pattern{p.name, shardline.Int, shardline.Bytes}
}

func (p *keptParameter) replace() {
	c, version := pick(p.clients), p.version()+2
	p.begin(version)
	c.insist("set", []any{p.name, version}, func(ctx context.Context) (any, error) {
		_, _, err := c.Update(ctx, shardline.Set(p.pattern(), shardline.Tuple{p.name, version, payload(version, p.size)}))
		return nil, err
	})
	p.reached(version)
}

func (p *keptParameter) runJob(c *client) {
	job := shardline.Tuple{p.name + "-job"}
	c.out(job)
	var held *shardline.Claim
	least := p.least()
	s := c.insist("claim", job, func(ctx context.Context) (_ any, err error) {
		held, err = c.Claim(ctx, shardline.Pattern(job), shardline.WithReads(p.pattern()), shardline.WithLease(time.Hour))
		return nil, err
	})
	what := fmt.Sprintf("client %d's claim during %v", c.number, s)
	if read := held.Reads[0]; read == nil {
		p.missed(what, least)
	} else {
		p.saw(what, least, read.Int(1))
		if !bytes.Equal(read[2].([]byte), payload(read.Int(1), p.size)) {
			p.Violate(verdict.Linearizable, "%s: %s gave version %d with other bytes", p.name, what, read.Int(1))
		}
		clear(read[2].([]byte))
	}
	c.settle("finish", fromLibrary(held), effects{})
	p.Add("reads of kept parameters", 1)
}
