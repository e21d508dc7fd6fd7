package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// With Config.Wide, an owner keeps changing the widths of the bags that the workloads use in the plain space.

const (
	// mostChanged stays well under limits.SpaceBags, since the nodes widen bags too.
	mostChanged = 400
	// Bags whose first field is a number are many. Only those below this are changed.
	changedNumbers = 50 * historyKeys
	widthChangers  = 4
)

// seenBags is the bags that requests have named.
type seenBags struct {
	mu         sync.Mutex
	signatures map[string]bool
	// named have a string first, and numbered a number.
	named, numbered []shardline.Pattern
}

// note takes any argument of a request.
func (b *seenBags) note(argument any) {
	switch a := argument.(type) {
	case shardline.Tuple:
		b.add(a)
	case shardline.Pattern:
		b.add(a)
	case update:
		b.add(a.pattern)
	case []shardline.Tuple:
		if len(a) > 0 {
			b.add(pick(a))
		}
	case []any:
		for _, part := range a {
			b.note(part)
		}
	}
}

func (b *seenBags) add(fields []any) {
	encoded, err := tuple.Append(nil, fields...)
	if err != nil {
		return // It has a range of this package's own.
	}
	signature, isOneBag := tuple.MustParsePattern(encoded).Signature()
	number, isNumbered := fields[0].(int64)
	b.mu.Lock()
	defer b.mu.Unlock()
	if !isOneBag || number >= changedNumbers || b.signatures[string(signature)] || len(b.signatures) == mostChanged {
		return
	}
	b.signatures[string(signature)] = true
	pattern, _, _ := tuple.Decode(signature.Pattern()) // It has just been encoded.
	if isNumbered {
		b.numbered = append(b.numbered, pattern)
	} else {
		b.named = append(b.named, pattern)
	}
}

// any returns nil if there is none of the kind that it has chosen.
func (b *seenBags) any() shardline.Pattern {
	b.mu.Lock()
	defer b.mu.Unlock()
	if from := pick([][]shardline.Pattern{b.named, b.named, b.numbered}); len(from) > 0 {
		return pick(from)
	}
	return nil
}

func (r *Run) startChangingWidths() {
	r.seen = &seenBags{signatures: map[string]bool{}}
	for range widthChangers {
		r.repeat(10, r.changeWidth)
	}
}

func (r *Run) changeWidth() {
	c, bag := pick(r.plain), r.seen.any()
	for left := rand.IntN(4); bag != nil && left >= 0; left-- {
		r.setWidth(c, bag, pick([]shardline.Width{shardline.Wide, shardline.Wide, shardline.Ordered, shardline.Auto}))
		pause(r.loading, briefly())
	}
}

// setWidth is owed no answer, since the catalog may be down.
func (r *Run) setWidth(c *client, bag shardline.Pattern, width shardline.Width) {
	ctx, cancel := context.WithTimeout(r.loading, 2*time.Second)
	began := r.Now()
	info, err := c.SetBag(ctx, bag, shardline.BagSettings{Width: width})
	cancel()
	r.recorder.record(span{began, r.Now()}, c, "set bag "+string(width), bag, info, err)
	if err == nil {
		r.Add("widths chosen", 1)
		r.Add("parts seen draining", len(info.Draining))
	}
}
