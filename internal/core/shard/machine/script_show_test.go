package machine

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/saves"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func statusOf(outcome command.Outcome) string {
	if outcome.Status == command.Refused {
		return outcome.Code
	}
	return map[command.Status]string{command.Done: "ok", command.None: "none", command.Missed: "missed", command.Undecided: "undecided"}[outcome.Status]
}

// heldTuple is a tuple in a bag or under a claim.
type heldTuple struct {
	shard   uint32
	bag     store.BagKey
	encoded []byte
	note    wire.Note
}

var shortForm = strings.NewReplacer(`("`, "", `", `, "(", ", ", ",")

// spacePrefix is empty for the main space.
func spacePrefix(space uint64) string {
	if i := slices.IndexFunc(scriptSpaces, func(s scriptSpace) bool { return s.id == space }); i > 0 {
		return scriptSpaces[i].name + "/"
	}
	return ""
}

// format gives a tuple with what a worker can learn of its history.
func (r *scriptRig) format(t heldTuple) string {
	var facts []string
	addIf := func(isSo bool, fact ...any) {
		if isSo {
			facts = append(facts, fmt.Sprint(fact...))
		}
	}
	addIf(t.bag.Priority() > 0, "p", t.bag.Priority())
	addIf(t.note.Group != 0, "member")
	addIf(t.note.Failures > 0, "failures=", t.note.Failures)
	addIf(t.note.Losses > 0, "losses=", t.note.Losses)
	addIf(t.note.Interruptions > 0, "interruptions=", t.note.Interruptions)
	addIf(t.note.Laters > 0, "laters=", t.note.Laters)
	if saved := t.note.Saved; saved != nil {
		addIf(true, "state=", r.stateOf(t))
		addIf(saved.Tag != "", "by=", saved.Tag)
	}
	text := spacePrefix(t.bag.Space()) + shortForm.Replace(notation.Text(t.encoded))
	if len(facts) > 0 {
		text += "[" + strings.Join(facts, " ") + "]"
	}
	return text
}

// stateOf reads the bytes that a job would resume from.
func (r *scriptRig) stateOf(t heldTuple) string {
	if t.note.Saved.IsPut() {
		return r.readValue(saves.ValueOf(t.note.Saved))
	}
	return r.readPiece(t.shard, t.bag.Space(), saves.StateKey(t.note.Saved))
}

func (r *scriptRig) isStored(v command.OwnedValue) bool {
	_, isStored := r.shards[v.Value.Shard].store.Get(v.Space, ValueKey(v.Value.Serial))
	return isStored
}

func (r *scriptRig) readValue(v command.OwnedValue) string {
	record, isFound := r.shards[v.Value.Shard].store.Get(v.Space, PieceKey(command.IDOf(&v.Value), 0))
	require.True(r.t, isFound && r.isStored(v), "a value or a large state is lost")
	return r.readPiece(v.Value.Shard, v.Space, BytesKey(record))
}

func (r *scriptRig) readPiece(shard uint32, space uint64, key string) string {
	piece, isFound := r.shards[shard].store.Get(space, key)
	require.True(r.t, isFound, "the bytes of a value or a state are lost")
	return string(tuple.FieldAt(piece, 0).Data)
}

// taken describes the outcome of a take or a claim.
func (r *scriptRig) taken(shard uint32, space uint64, outcome command.Outcome) string {
	if outcome.Count == 0 {
		return statusOf(outcome)
	}
	t := heldTuple{shard: shard, encoded: outcome.Rows()}
	if t.bag = store.NewBagKey(space, wire.Waiting.At(outcome.Priority), signatureOf(t.encoded)); len(outcome.Notes) > 0 {
		t.note = outcome.Notes[0]
	}
	return r.format(t)
}

// stored returns an area's tuples by space and bag, and then in the order in which they would be served.
func (r *scriptRig) stored(area wire.Area) (all []heldTuple) {
	for _, space := range scriptSpaces {
		for _, example := range []string{"job(0)", "last(0)", "result(0)", "score(0,0)"} {
			shard := homeOf(space.id, parseShort(example))
			m := r.shards[shard]
			for bag := range m.EachPriority(m.BagOf(space.id, area, parseShort(example))) {
				for _, seq := range servingOrder(m, bag) {
					t, span := heldTuple{shard: shard, bag: bag}, command.Span{First: seq, End: seq + 1}
					var noted command.Outcome
					m.visitNotes(bag, span, &noted, func(storedNote) { t.note = noted.Notes[0] })
					t.encoded, _ = m.store.Read(bag, span.First, span.End, nil)
					all = append(all, t)
				}
			}
		}
	}
	return all
}

// inForce yields the claims that have not ended, by name.
func (r *scriptRig) inForce(yield func(string, heldTuple) bool) {
	for _, name := range slices.Sorted(maps.Keys(r.claims)) {
		c := r.claims[name]
		if claim := r.shards[c.shard].Claim(c.secret); claim != nil {
			if claim.IsCopy() {
				name += "(copy)"
			}
			if !yield(name, heldTuple{c.shard, claim.Bag(), claim.Tuple, claim.Note()}) {
				return
			}
		}
	}
}

// everyTuple has a job with a second copy once.
func (r *scriptRig) everyTuple() []heldTuple {
	all := slices.Concat(r.stored(wire.Waiting), r.stored(wire.Delayed), r.stored(wire.Parked))
	for name, t := range r.inForce {
		if !strings.HasSuffix(name, "(copy)") {
			all = append(all, t)
		}
	}
	return all
}

// show lists all that the shards hold, with the waiting tuples first.
func (r *scriptRig) show() string {
	var parts []string
	add := func(title string, items []string) {
		if len(items) > 0 {
			parts = append(parts, title+strings.Join(items, " "))
		}
	}
	formatAll := func(area wire.Area) (items []string) {
		for _, t := range r.stored(area) {
			items = append(items, r.format(t))
		}
		return items
	}
	var claims, values []string
	for name, t := range r.inForce {
		claims = append(claims, name+"="+r.format(t))
	}
	for _, name := range slices.Sorted(maps.Keys(r.values)) {
		if v := r.values[name]; r.isStored(v) {
			values = append(values, spacePrefix(v.Space)+r.readValue(v))
		}
	}
	add("", formatAll(wire.Waiting))
	add("claimed: ", claims)
	add("delayed: ", formatAll(wire.Delayed))
	add("parked: ", formatAll(wire.Parked))
	add("values: ", values)
	if len(parts) == 0 {
		return "nothing"
	}
	return strings.Join(parts, "; ")
}

// describe is show with the counts, marks and run times that a restart must not change either.
func (r *scriptRig) describe() string {
	text := r.show()
	for _, m := range r.shards {
		text += fmt.Sprint("\n", m.Sizes(), m.ClaimCount(), maps.Collect(m.Tallies.Finished()), maps.Collect(m.Tallies.Removed()), maps.Collect(m.Caps.Discarded()))
		for _, space := range scriptSpaces {
			jobs, anyJob := m.BagOf(space.id, wire.Waiting, parseShort("job(0)")), tuple.MustParsePattern(parseShort("job(?)"))
			text += fmt.Sprint(m.HasOpenJobs(space.id), m.Past(space.id, anyJob), m.Claimed(jobs), m.WaitingRunTimes(jobs))
			for _, record := range m.JobRecords(space.id, anyJob) {
				text += fmt.Sprintf(" %x", wire.Append(nil, record))
			}
		}
	}
	return text
}

// checkSizes requires that quotas would count exactly what a script can see, and the values of running jobs.
// So a state or a value that outlives its job fails it.
func (r *scriptRig) checkSizes(place string) {
	if r.isCutOff {
		return
	}
	var seen, counted int64
	for _, t := range r.everyTuple() {
		if seen += int64(len(t.encoded)); t.note.Saved != nil {
			seen += int64(t.note.Saved.Size)
		}
	}
	for _, v := range r.values {
		p := r.shards[v.Value.Shard].puts.all[v.Value.Serial]
		if r.isStored(v) || p != nil && r.shards[v.Value.Shard].Claim(*p.Claim) != nil {
			seen += int64(v.Value.Size)
		}
	}
	for _, m := range r.shards {
		for _, space := range scriptSpaces {
			counted += m.SizeOf(space.id).Bytes
		}
	}
	require.Equal(r.t, seen, counted, "%s: the sizes of the spaces", place)
}
