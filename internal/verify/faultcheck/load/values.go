package load

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/client/values"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/valueref"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// largeValues are all those of one space. One goroutine puts, reads and deletes them, through any client.
type largeValues struct {
	*Run
	clients []*client
	stored  map[string][]byte
	rounds  int64
}

func startValues(r *Run) (audit func()) {
	var all []*largeValues
	for _, clients := range [][]*client{r.plain, r.keyed} {
		v := &largeValues{Run: r, clients: clients, stored: map[string][]byte{}}
		all = append(all, v)
		r.repeat(r.OpsPerSecond/1000, v.round)
	}
	return func() {
		for _, v := range all {
			v.audit()
		}
	}
}

func (v *largeValues) round() {
	const mostStored = 6
	v.rounds++
	c, data := pick(v.clients), payload(v.rounds, rand.IntN(pick([]int{100, 3 * limits.PieceBytes})))
	var ref string
	counts := true
	if ending := pick([]string{"", "finish", "finish", "release", "fail"}); ending == "" {
		ref = v.put(c, c.Put, data)
	} else {
		job := shardline.Tuple{"value-job", v.rounds}
		c.out(job)
		held, _ := c.claimStored(shardline.Pattern(job))
		ref, counts = v.put(c, held.library.Put, data), ending == "finish"
		v.check(ref, "before its job's finish")
		if c.end(ending, held, effects{}); !counts {
			c.inp(shardline.Pattern(job))
		}
	}
	if counts {
		v.stored[ref] = data
	}
	v.check(ref, "after its put or its job had ended")
	if len(v.stored) > mostStored {
		old := pick(slices.Collect(maps.Keys(v.stored)))
		v.check(old, "later")
		c.insist("delete value", old, func(ctx context.Context) (any, error) { return c.DeleteValue(ctx, old) })
		delete(v.stored, old)
		v.check(old, "after its deletion")
	}
	v.Add("large values put", 1)
}

func (v *largeValues) put(c *client, put func(context.Context, io.Reader) (string, error), data []byte) (ref string) {
	c.insist("put", len(data), func(ctx context.Context) (_ any, err error) {
		ref, err = put(ctx, bytes.NewReader(data))
		return ref, err
	})
	return ref
}

// check reads a value past the cache.
func (v *largeValues) check(ref, when string) {
	c := pick(v.clients)
	connection, _ := session.Of(c.Client)
	parsed, _ := valueref.Parse(ref) // a bad one is not found
	var got bytes.Buffer
	var isThere bool
	s := c.insist("get", ref, func(ctx context.Context) (any, error) {
		got.Reset()
		err := values.Client{Session: connection}.Fetch(ctx, parsed, &got)
		if isThere = err == nil; errors.Is(err, shardline.ErrNoValue) {
			err = nil
		}
		return isThere, err
	})
	switch want, isStored := v.stored[ref]; {
	case isStored && (!isThere || !bytes.Equal(got.Bytes(), want)):
		v.Violate(verdict.Durable, "%s could not be read %s, during %v", ref, when, s)
	case !isStored && isThere:
		v.Violate(verdict.OneResult, "%s does not count, and was read %s, during %v", ref, when, s)
	}
}

func (v *largeValues) audit() {
	if v.rounds == 0 {
		return
	}
	c := pick(v.clients)
	var listed []string
	c.insist("values", c.space, func(ctx context.Context) (any, error) {
		listed = nil
		for value, err := range c.Values(ctx) {
			if err != nil {
				return nil, err
			}
			listed = append(listed, value.Ref)
		}
		return len(listed), nil
	})
	if slices.Sort(listed); !slices.Equal(listed, slices.Sorted(maps.Keys(v.stored))) {
		v.Violate(verdict.NoLeftovers, "%s lists the values %v, and %d count", c.space, listed, len(v.stored))
	}
	for ref := range v.stored {
		v.check(ref, "at the end")
	}
}
