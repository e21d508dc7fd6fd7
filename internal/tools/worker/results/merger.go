package results

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/sys/pace"
)

const (
	// mostVariedFields bounds the fields in which every mix of the two types is counted. Each doubles the counts.
	mostVariedFields = 6
	// moveWait is how long a claim waits for a tuple that another worker may have moved first.
	moveWait = 250 * time.Millisecond
	// settleWait bounds [Merger.Settle].
	settleWait = time.Minute
)

// Merger keeps the best tuple or the sums of a rule in one bag, although scripts print -11
// for -11.0 and the two belong to different bags. A field stays an int until some worker
// prints a float in it, and from then on it is a float for all. An int that a float could round is the exception: see large.go.
//
// Fields only ever change from int to float, so workers need no agreement. Each one looks
// at the other bags after it has written, so of two that write at once, at least one sees
// the other's tuple. It moves the narrower tuple with a claim and a finish, which count it
// exactly once. A Merger is safe for concurrent use.
type Merger struct {
	client *shardline.Client
	rules  Rules
	// waitsUntil, unless zero, ends the waits for other workers' ints.
	waitsUntil time.Time

	mu       sync.Mutex
	families map[string]*family // by shape
}

// family is the bags of one rule whose signatures differ only by int against float.
type family struct {
	shape string
	bag   shardline.Pattern // one of them
	field int               // the rule's
	// floats has a bit for each field that is known to be a float in some bag. It names the widest bag.
	floats atomic.Uint64
	// merged is what floats was when this worker last merged all the bags, with no int on its way.
	merged atomic.Pointer[uint64]
	// isWidestForGood is set once a bag that has only floats has been seen to hold a tuple.
	isWidestForGood atomic.Bool
	notices         []fieldNotices
	// pinned has the float fields of each narrower bag in which a large int has been met.
	pinned sync.Map
}

func (f *family) isFloat() bool { return f.floats.Load()&(1<<f.field) != 0 }

// NewMerger returns a merger that has seen no results.
func NewMerger(client *shardline.Client, rules Rules) *Merger {
	return &Merger{client: client, rules: rules, families: map[string]*family{}}
}

// placement is that of the client's space, without its keys. A worker that cannot learn it has had no job.
func (m *Merger) placement(ctx context.Context) tuple.Placement {
	s, space := session.Of(m.client)
	id, _ := s.SpaceID(ctx, space)
	return tuple.Placement{Space: id, Shards: max(s.Shards(), 1)}
}

// note returns the family of each result, or nil.
func (m *Merger) note(ctx context.Context, results []shardline.Tuple) []*family {
	m.mu.Lock()
	defer m.mu.Unlock()
	families := make([]*family, len(results))
	for i, result := range results {
		field := m.rules.field(result)
		if field == 0 {
			continue
		}
		shape := shapeOf(fieldsOf(result))
		f, known := m.families[shape]
		if !known {
			f = &family{shape: shape, bag: bagOf(result), field: field}
			f.makeNotices(m.placement(ctx))
			m.families[shape] = f
		}
		f.widen(floatsOf(result))
		families[i] = f
	}
	return families
}

// Widen changes ints to floats in results that are about to be written, where others have floats.
// The caller must call done once the job's claim has ended.
func (m *Merger) Widen(ctx context.Context, results []shardline.Tuple) (done func()) {
	families := m.note(ctx, results)
	// With one order for all, no two workers wait for each other's notices.
	inOrder := slices.DeleteFunc(slices.Clone(families), func(f *family) bool { return f == nil })
	slices.SortFunc(inOrder, func(a, b *family) int { return strings.Compare(a.shape, b.shape) })
	var drops []func()
	agreed := map[*family]uint64{}
	for _, f := range slices.Compact(inOrder) {
		floats, drop := m.agree(ctx, f)
		agreed[f], drops = floats, append(drops, drop)
	}
	for i, f := range families {
		if f != nil {
			m.convert(results[i], agreed[f])
		}
	}
	return func() {
		for _, drop := range drops {
			drop()
		}
	}
}

// Follow comes after each finish. It looks at the rules' own fields only, to stay cheap.
func (m *Merger) Follow(ctx context.Context) {
	for _, f := range m.known() {
		_ = m.merge(ctx, f, false) // Settle tries again, and reports
	}
}

// Settle comes after the last finish, and leaves each family in one bag.
func (m *Merger) Settle(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, settleWait)
	defer cancel()
	m.removeNotices(ctx)
	for _, f := range m.known() {
		err := m.mergeAll(ctx, f)
		if err == nil {
			err = m.settlePinned(ctx, f)
		}
		if err != nil {
			return fmt.Errorf("the results are written, but %q tuples may be split between ints and floats: %w", f.bag[0], err)
		}
		if err := m.checkOverflow(ctx, f); err != nil {
			return err
		}
	}
	return nil
}

func (m *Merger) removeNotices(ctx context.Context) {
	for _, f := range m.known() {
		for _, field := range f.notices {
			for _, n := range []*notices{field.ints, field.floats} {
				n.retire(ctx, nil)
				n.sweep(ctx, m.client)
			}
		}
	}
}

func (m *Merger) isSum(f *family) bool {
	name, _ := f.bag[0].(string)
	return m.rules.Add[name] > 0
}

// checkOverflow returns an error if a shard has parked one of the family's sums.
func (m *Merger) checkOverflow(ctx context.Context, f *family) error {
	if !m.isSum(f) {
		return nil
	}
	for _, floats := range append(f.pinnedBags(), f.floats.Load()) {
		sums := f.pattern(floats &^ (1 << f.field))
		counts, err := m.client.Count(ctx, sums)
		if err != nil {
			return err
		}
		if counts.Parked > 0 {
			return errcode.New(errcode.Overflow, "a sum does not fit a 64-bit int, so its parts are parked; 'shardline parked list' with %s shows them", notation.Text(encode(sums)))
		}
	}
	return nil
}

// mergeAll merges all the bags of a family, however many fields it has.
func (m *Merger) mergeAll(ctx context.Context, f *family) error {
	if err := m.merge(ctx, f, true); err != nil {
		return err
	}
	for isStable := len(f.numberFields()) <= mostVariedFields; !isStable; {
		bags, err := m.findBags(ctx, f)
		if err != nil {
			return err
		}
		for _, floats := range bags {
			f.widen(floats)
		}
		// Another worker may have made a wider bag meanwhile, so the search ends only once it finds nothing to move.
		isStable = true
		for _, floats := range bags {
			if floats != f.floats.Load() && !f.isPinned(floats) {
				isStable = false
				if err := m.empty(ctx, f, floats); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// findBags returns the float fields of each of the family's bags that holds a tuple. It settles one field at a time
// and leaves the later ones open, so its requests grow with the bags that exist. Each of them asks every shard.
func (m *Merger) findBags(ctx context.Context, f *family) ([]uint64, error) {
	bags, fields := []uint64{0}, f.numberFields()
	for n, field := range fields {
		var found []uint64
		for _, earlier := range bags {
			for _, floats := range []uint64{earlier, earlier | 1<<field} {
				probe := f.pattern(floats)
				for _, later := range fields[n+1:] {
					probe[later] = tuple.Any
				}
				counts, err := m.client.Count(ctx, probe)
				if err != nil {
					return nil, err
				}
				if counts.Waiting+counts.Claimed > 0 {
					found = append(found, floats)
				}
			}
		}
		bags = found
	}
	return bags, nil
}

func (m *Merger) known() []*family {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Collect(maps.Values(m.families))
}

// merge empties the other bags of a family into the widest.
func (m *Merger) merge(ctx context.Context, f *family, thorough bool) error {
	widest := f.floats.Load()
	for _, floats := range f.variants(widest, thorough) {
		if err := m.empty(ctx, f, floats); err != nil {
			return err
		}
		if f.floats.Load() != widest {
			return m.merge(ctx, f, true)
		}
	}
	return nil
}

// empty moves the tuples of the bag with these float fields to the widest, unless it turns out to be that one, or pinned.
func (m *Merger) empty(ctx context.Context, f *family, floats uint64) error {
	for !f.isPinned(floats) {
		counts, err := m.client.Count(ctx, f.pattern(floats))
		// The parts of an int sum that overflowed belong in the float sum, which would otherwise start from nothing.
		if err == nil && counts.Parked > 0 && m.isSum(f) && f.isFloat() && floats>>f.field&1 == 0 {
			if _, err := m.client.Requeue(ctx, f.pattern(floats)); err != nil {
				return err
			}
			continue
		}
		if err != nil || counts.Waiting+counts.Claimed == 0 {
			return err
		}
		f.widen(floats)
		if f.floats.Load() == floats {
			return nil
		}
		if counts.Waiting == 0 { // another worker is moving it, or died while it did
			pace.Sleep(ctx, moveWait/10)
		} else if err := m.move(ctx, f, f.pattern(floats)); err != nil {
			return err
		}
	}
	return nil
}

// claimBriefly returns no claim if no match comes at once.
func (m *Merger) claimBriefly(ctx context.Context, pattern shardline.Pattern) (*shardline.Claim, error) {
	brief, cancel := context.WithTimeout(ctx, moveWait)
	defer cancel()
	claim, err := m.client.Claim(brief, pattern)
	if err != nil && brief.Err() != nil {
		return nil, ctx.Err()
	}
	return claim, err
}

// move applies the rule anew to matches, with the family's float fields. It may leave some, so the caller looks again.
func (m *Merger) move(ctx context.Context, f *family, pattern shardline.Pattern) error {
	claim, err := m.claimBriefly(ctx, pattern)
	for claim != nil {
		held, widest := claim, f.floats.Load()
		moved := m.convert(held.Tuple, widest)
		if floats := floatsOf(held.Tuple); floats != widest {
			f.pinned.Store(floats, true)
		}
		// Even a tuple that stays goes through its rule, since another may have been made in its place.
		if effects := m.rules.Effects([]shardline.Tuple{held.Tuple}); moved {
			claim, err = held.FinishAndTryClaim(ctx, effects)
		} else {
			claim, err = nil, held.Finish(ctx, effects)
		}
		if err != nil {
			_ = held.Release(ctx) // err says more
		}
	}
	if errors.Is(err, shardline.ErrClaimLost) {
		return nil
	}
	return err
}

func (f *family) numberFields() (fields []int) {
	for i, kind := range f.bag {
		if kind == tuple.Int || kind == tuple.Float {
			fields = append(fields, i)
		}
	}
	return fields
}

// widen adds float fields.
func (f *family) widen(floats uint64) { f.floats.Or(floats) }

// variants returns the float fields of the family's other bags. Unless thorough, that is
// only the bag that differs in the rule's field.
func (f *family) variants(widest uint64, thorough bool) []uint64 {
	varied := []int{f.field}
	if thorough {
		// A field that has been a float is likelier to be split than one that has not.
		for _, isFloat := range []uint64{1, 0} {
			for _, i := range f.numberFields() {
				if i != f.field && widest>>i&1 == isFloat {
					varied = append(varied, i)
				}
			}
		}
	}
	variants := []uint64{widest}
	for _, field := range varied[:min(len(varied), mostVariedFields)] {
		for _, floats := range variants {
			variants = append(variants, floats^1<<field)
		}
	}
	return variants[1:]
}

// pattern returns the family's bag that has these float fields.
func (f *family) pattern(floats uint64) shardline.Pattern {
	pattern := slices.Clone(f.bag)
	for i, kind := range pattern {
		if floats>>i&1 == 1 {
			pattern[i] = tuple.Float
		} else if kind == tuple.Float {
			pattern[i] = tuple.Int
		}
	}
	return pattern
}

func floatsOf(t shardline.Tuple) (floats uint64) {
	for i, value := range t {
		if _, ok := value.(float64); ok {
			floats |= 1 << i
		}
	}
	return floats
}

// toFloats changes the ints in these fields to floats.
func toFloats(t shardline.Tuple, floats uint64) {
	for i, value := range t {
		if whole, ok := value.(int64); ok && floats>>i&1 == 1 {
			t[i] = float64(whole)
		}
	}
}
