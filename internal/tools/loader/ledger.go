package loader

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/bulk"
)

// planTag starts the ("loaded", name, plan as JSON) tuples of the loading area. A
// plan is written before its first row, and again with Done after its last.
const planTag = session.LoadedTag

// ledger holds the plans for one name.
type ledger struct {
	name   string
	plans  map[string]*plan
	sorted []*plan // by Rows; replaced, and never changed, since surveys walk it
	// stored is sorted as it was read, and added has the order of the plans that have joined since.
	stored []*plan
	added  map[string]int
	// withMarks has one plan for each kind of evidence of decimal marks.
	withMarks []*plan
	// remembered holds the plans that keep each hash of a row.
	remembered map[uint64][]*plan
	// turns counts the plans that write rows, and moves the records of numbers that were moved in. Both take turns.
	turns, moves int
	// marked holds the runs that have a marker, which are those that no loader has seen to their end.
	marked map[string]bool
}

func newLedger(name string, plans []*plan) *ledger {
	l := &ledger{name: name, plans: map[string]*plan{}, remembered: map[uint64][]*plan{}, marked: map[string]bool{}}
	for _, p := range plans {
		if known := l.plans[p.ID]; known == nil || p.Done && (!known.Done || p.Recovery >= known.Recovery) {
			l.plans[p.ID] = p
		}
	}
	l.sorted = slices.SortedFunc(maps.Values(l.plans), comparePlans)
	l.stored, l.added = l.sorted, map[string]int{}
	replaced := l.replaced(false)
	for _, p := range l.sorted {
		if l.index(p); !replaced[p.ID] {
			l.noteMarks(p)
		}
	}
	return l
}

func (l *ledger) index(p *plan) {
	hashes := p.rows()
	if p.Values != nil {
		hashes = append(hashes, p.Values.rows()...)
	}
	if p.Unended != nil {
		hashes = append(hashes, p.Unended.Values)
	}
	for _, rowHash := range hashes {
		l.remembered[rowHash] = append(l.remembered[rowHash], p)
	}
	if !p.isAlias() {
		l.turns++
	}
}

func (l *ledger) noteMarks(p *plan) {
	if !slices.ContainsFunc(l.withMarks, func(other *plan) bool { return other.Marks == p.Marks }) {
		l.withMarks = append(l.withMarks, p)
	}
}

// knowledge returns a function that reports whether the ledger has a plan now, whatever it gains later.
func (l *ledger) knowledge() func(*plan) bool {
	stored, added, count := l.stored, l.added, len(l.added)
	return func(p *plan) bool {
		if order, found := added[p.ID]; found {
			return order < count
		}
		_, found := slices.BinarySearchFunc(stored, p, comparePlans)
		return found
	}
}

func comparePlans(a, b *plan) int {
	return cmp.Or(cmp.Compare(a.Rows, b.Rows), cmp.Compare(a.Copy, b.Copy), cmp.Compare(a.From, b.From), cmp.Compare(a.ID, b.ID))
}

// read replaces the ledger with what the space holds.
func (l *ledger) read(ctx context.Context, space bulk.Space) error {
	notes, err := readNotes(ctx, space, planTag, l.name)
	if err != nil {
		return err
	}
	plans := make([]*plan, len(notes))
	for i, note := range notes {
		if err := json.Unmarshal([]byte(note.text), &plans[i]); err != nil {
			return fmt.Errorf("cannot read the record of an earlier load: %w", err)
		}
	}
	*l = *newLedger(l.name, plans)
	markers, err := readNotes(ctx, space, markerTag, l.name)
	for _, marker := range markers {
		if kind, run, _ := parseMarker(marker.text); kind == planKind {
			l.marked[run] = true
		}
	}
	return err
}

// add gives a new plan the next turn.
func (l *ledger) add(p *plan) {
	p.turn, l.added[p.ID] = l.turns, len(l.added)
	l.index(p)
	l.noteMarks(p)
	at, _ := slices.BinarySearchFunc(l.sorted, p, comparePlans)
	l.plans[p.ID], l.sorted = p, slices.Insert(slices.Clip(l.sorted), at, p)
}

// plansAtOnce is how many plans one request records. Each takes a few kilobytes at most, unless its columns have very long names.
const plansAtOnce = 256

// record stores plans, which are all new or all done. It fails with IDMismatch if another plan or a move has taken a turn of theirs.
// Those of one request appear at one instant, so nobody can ask for the turn of any but its first.
func (l *ledger) record(ctx context.Context, space bulk.Space, plans ...*plan) error {
	for some := range slices.Chunk(plans, plansAtOnce) {
		id, texts := "", make([]string, len(some))
		if !some[0].Done {
			id = session.TurnID(l.name, some[0].turn+l.moves)
		}
		for i, p := range some {
			text, _ := json.Marshal(p) // a plain struct
			texts[i] = string(text)
		}
		if err := putNamedNote(ctx, space, id, planTag, l.name, texts...); err != nil {
			return err
		}
	}
	return nil
}

// interrupted reports whether p is a repeated load whose command has not been seen to its end.
func (l *ledger) interrupted(p *plan) bool { return p.Copy > 0 && (!p.Done || l.marked[p.run()]) }

// nextNumber returns the first number above those of all plans.
func (l *ledger) nextNumber() (next uint64) {
	for _, p := range l.sorted {
		if p.shape(true).Numbered {
			next = max(next, p.Offset+p.Rows)
		}
	}
	return next
}

func (l *ledger) replaced(onlyByDone bool) map[string]bool {
	replaced := map[string]bool{}
	for _, p := range l.sorted {
		for _, id := range p.Replaces {
			replaced[id] = replaced[id] || p.Done || !onlyByDone
		}
	}
	return replaced
}

// open gives a run its marker.
func (l *ledger) open(ctx context.Context, space bulk.Space, run, path string) error {
	if l.marked[run] {
		return nil
	}
	l.marked[run] = true
	return putNote(ctx, space, markerTag, l.name, planKind+" "+run+" "+path)
}

// closeSettled removes the marker of each run whose plans are all done or replaced. A run
// that repeated a load keeps it until a loader has met one of its plans, so that an unrelated
// load cannot make it look finished. Being told to stop does not cut this last step short.
func (l *ledger) closeSettled(ctx context.Context, space bulk.Space, met map[string]bool) error {
	ctx, cancel := pace.Outlive(ctx, lastCallWait)
	defer cancel()
	if err := l.read(ctx, space); err != nil {
		return err
	}
	known, held, replaced := map[string]bool{}, map[string]bool{}, l.replaced(true)
	for _, p := range l.sorted {
		known[p.run()] = true
		if !replaced[p.ID] && (!p.Done || p.Copy > 0 && !met[p.run()]) {
			held[p.run()] = true
		}
	}
	_, err := removeMarkers(ctx, space, l.name, func(text string) bool {
		kind, run, _ := parseMarker(text)
		return kind == planKind && (known[run] || met[run]) && !held[run]
	})
	return err
}
