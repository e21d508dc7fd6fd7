package load

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// startSettings has several callers set a parameter at once, alone or in a finish. In each round they
// first race to make it, and then to replace it.
func startSettings(r *Run) (audit func()) {
	clients, round := withHTTP(r.plain), int64(0)
	r.repeat(r.OpsPerSecond/500, func() {
		round++
		name := fmt.Sprint("setting-", round%20)
		setAtOnce(clients, name, 0)
		setAtOnce(clients, name, setters)
		var left []shardline.Tuple
		pick(clients).drain(shardline.Pattern{name, shardline.Int}, func(t shardline.Tuple, _ span) { left = append(left, t) })
		if len(left) != 1 {
			r.Violate(verdict.Linearizable, "%s: sets left %v, and not one tuple", name, left)
		}
		r.Add("rounds of competing sets", 1)
	})
	return func() {}
}

const setters = 3

// setAtOnce gives each setter a value from first on. After its set, each must read one of those.
func setAtOnce(clients []*client, name string, first int64) {
	pattern := shardline.Pattern{name, shardline.Int}
	var steps []func()
	for value := first; value < first+setters; value++ {
		steps = append(steps, func() {
			c, u := pick(clients), update{kind: set, pattern: pattern, tuple: shardline.Tuple{name, value}}
			if oneIn(2) {
				c.finishWith(fmt.Sprint(name, "-", value), effects{updates: []update{u}})
			} else if now, changed, s := c.update(u); !changed || !slices.Equal(now, u.tuple) {
				c.run.Violate(verdict.Linearizable, "a set to %v during %v gave %v, changed: %t", u.tuple, s, now, changed)
			}
			var f found
			reader := c.run.anyGateway(clients)
			s, answered := reader.read("rdp", pattern, func(ctx context.Context) (any, error) {
				return f.matched(reader.door.match(ctx, "rdp", pattern, 0, ""))
			})
			if answered && (f.Tuple == nil || f.Int(1) < first) {
				c.run.Violate(verdict.Linearizable, "after a set to %v, client %d read %v during %v", u.tuple, reader.number, f.Tuple, s)
			}
		})
	}
	atOnce(steps...)
}
