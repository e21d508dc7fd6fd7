package loader

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// history compares a file with the earlier plans for one name. It refers to plans by their IDs,
// because the ledger may be read again.
type history struct {
	*ledger
	file string
	// pipeFile is the name of a named pipe, under which releases before 0.7 recorded it. Otherwise it is file.
	pipeFile string
	folder   uint64
	pattern  []byte
	rows     uint64
	again    bool

	textDigest digest
	trail      trail
	// text and values are the sketches of the rows from newFrom on, which no plan has.
	text, values sketch
	newFrom      uint64
	newRows      rowList
	// otherRows are the new rows in the other reading of a file that has two.
	otherRows rowList
	// head is the sketch of the values of all the rows.
	head sketch
	// last is the last row's values.
	last []byte
	// unended is the last row, if it has no line end. continues reports whether the file has been written on from such a row.
	unended   *unendedRow
	continues func(*unendedRow) bool
	// respellable is set if the same values may have been saved as other text.
	respellable bool
	columns     int

	marks tabular.Marks

	// owners is the load's.
	owners map[string]map[string]bool
	// wasCleared, if set, knows the plans that the new rows were found not to overlap.
	wasCleared func(*plan) bool

	wasCompared func(*plan) bool
	ahead       []*plan           // by Rows; those that the file has not passed
	starts      map[string]uint64 // how many rows of each plan the file starts with: all, or all but an unended one
	found       map[uint64]bool   // the plans' remembered rows that the file has
}

func (l *ledger) history(file string, pattern []byte, again bool) *history {
	return &history{
		ledger: l, file: file, pipeFile: file, pattern: pattern, again: again, textDigest: newDigest(), trail: trail{digest: newDigest()},
		wasCompared: l.knowledge(), ahead: l.sorted, starts: map[string]uint64{}, found: map[uint64]bool{},
	}
}

// seeAll takes in the file's next rows, as far as they have their values.
func (h *history) seeAll(rows *tabular.Rows) {
	for i, values := range rows.ValueHashes {
		h.see(row{rows.TextHashes[i], values, len(rows.Values(i))})
	}
	if count := len(rows.ValueHashes); count > 0 {
		h.last = append(h.last[:0], rows.Values(count-1)...)
	}
}

func (h *history) see(r row) {
	place := h.rows
	h.rows++
	h.textDigest.add(r.text)
	h.trail.add(r)
	for ; len(h.ahead) > 0 && h.ahead[0].Rows == place+1; h.ahead = h.ahead[1:] {
		h.meet(h.ahead[0])
	}
	h.text.sample(r.text, place == h.newFrom)
	h.values.sample(r.values, place == h.newFrom)
	if place == h.newFrom {
		h.newRows.reset()
	}
	h.newRows.add(r.values)
	h.head.sample(r.values, place == 0)
	for _, rowHash := range [...]uint64{r.text, r.values} {
		if h.remembered[rowHash] != nil {
			h.found[rowHash] = true
		}
	}
}

// meet compares the rows so far with a plan that ends here.
func (h *history) meet(p *plan) {
	switch byValues := p.byValues(h.pattern); {
	case byValues && p.Values.Digest == h.trail.sum(), !byValues && p.Digest == h.textDigest.sum():
		h.starts[p.ID] = p.Rows
	case byValues && p.Done && (p.File == h.file || p.Rows > 1) && p.Unended != nil && p.Unended.Before == h.trail.sumBeforeLast() &&
		(h.continues(p.Unended) || p.Rows > 1 && h.wasCompleted(p)):
		h.starts[p.ID] = p.Rows - 1
	default:
		return
	}
	if bytes.Equal(p.Pattern, h.pattern) && !h.again {
		h.newFrom = max(h.newFrom, h.starts[p.ID])
	}
}

// wasCompleted reports whether a load has gone on from before the unended row of p. The file may have been saved anew since.
func (h *history) wasCompleted(p *plan) bool {
	return slices.ContainsFunc(h.sorted, func(later *plan) bool {
		cut := h.plans[later.Base]
		return cut != nil && later.From < cut.Rows && cut.Unended != nil && cut.Unended.Before == p.Unended.Before
	})
}

// isOutdated reports whether a plan that was made since the comparison may share rows with the file, or one
// that it starts with has lost its turn.
func (h *history) isOutdated() bool {
	if len(h.prefixes()) < len(h.starts) {
		return true
	}
	isNew := func(p *plan) bool { return !h.wasCompared(p) }
	return slices.ContainsFunc(h.head.rows(), func(rowHash uint64) bool { return slices.ContainsFunc(h.remembered[rowHash], isNew) }) ||
		slices.ContainsFunc(h.sorted, func(p *plan) bool { return (p.Values == nil || p.Base != "" && h.starts[p.Base] > 0) && isNew(p) })
}

// prefixes returns, by their length, the plans whose rows the file starts with.
func (h *history) prefixes() (prefixes []*plan) {
	for id := range h.starts {
		if p := h.plans[id]; p != nil {
			prefixes = append(prefixes, p)
		}
	}
	slices.SortFunc(prefixes, comparePlans)
	return prefixes
}

// longest returns the plan of the file's pattern that has the most of its first rows, or nil.
func (h *history) longest() (longest *plan) {
	for _, p := range h.prefixes() {
		if bytes.Equal(p.Pattern, h.pattern) && (longest == nil || h.starts[p.ID] >= h.starts[longest.ID]) {
			longest = p
		}
	}
	return longest
}

// draft returns a plan for all the file's rows.
func (h *history) draft() *plan {
	p := &plan{File: h.file, Folder: h.folder, Pattern: h.pattern, Rows: h.rows, sketch: h.text, Values: new(h.values)}
	p.Digest, p.Values.Digest = h.textDigest.sum(), h.trail.sum()
	if h.pipeFile != h.file {
		p.Pipe = h.pipeFile
	}
	return p
}

func (p *plan) identify() {
	p.ID = fmt.Sprintf("%.12x", sha256.Sum256(fmt.Append(nil, batchBytes, p.File, p.Pattern, p.From, p.Rows, p.Values.Digest, p.Base, p.Copy, p.Offset)))
}

// decide returns, in order, the plans that must run to complete the file. A new one numbers its rows from next.
// The plans of run are those of the same command.
func (h *history) decide(o Options, run string, next uint64) ([]*plan, error) {
	base := h.longest()
	same := base != nil && h.starts[base.ID] == h.rows
	if same && (!h.again || h.interrupted(base)) {
		return h.unfinished(base), nil
	}
	p := h.draft()
	p.Priority, p.DelayMillis = o.Schedule.Priority, o.Schedule.DelayMillis
	switch {
	case same:
		p.Copy = base.Copy + 1
	case h.again && base != nil && base.Run != run && h.interrupted(base):
		p.Copy, p.Base, p.From = base.Copy, base.ID, h.starts[base.ID]
	case h.again:
		p.Copy = 1
	case base != nil:
		p.Base, p.From = base.ID, h.starts[base.ID]
	}
	if err := h.startAt(p, o.FromRow); err != nil {
		return nil, err
	}
	p.Unended, p.newRows = h.unended, h.newRows
	if err := h.checkUncertainPast(p); err != nil {
		return nil, err
	}
	namesakes := h.namesakes(nil)
	for _, old := range h.versions() {
		if old.Run == run || h.starts[old.ID] == 0 && h.belongsToAnother(old, namesakes) {
			continue
		}
		if err := h.conflict(old, o); err != nil {
			return nil, err
		}
		if old.File == h.file && (h.again || !bytes.Equal(old.Pattern, h.pattern)) {
			p.Replaces = append(p.Replaces, old.ID)
		}
	}
	for same && base.isAlias() && h.plans[base.Base] != nil {
		base = h.plans[base.Base]
	}
	// A number is used again only for the same row.
	if same && base.From == 0 {
		p.Offset, p.Hashes = base.Offset, base.Hashes
	} else if o.Number {
		p.Offset = next - p.From
	}
	if p.identify(); !o.Number {
		p.ID = wire.UnnumberedPlan + p.ID
	}
	return h.unfinished(p), nil
}

// startAt makes p begin at the row that the user has named, if any.
func (h *history) startAt(p *plan, row uint64) error {
	switch {
	case row == 0:
	case row > p.Rows:
		return fmt.Errorf("it has %d rows, so --from-row cannot be %d", p.Rows, row)
	case row <= p.From:
		return fmt.Errorf("its first %d rows were loaded, so --from-row must be at least %d", p.From, p.From+1)
	default:
		p.From = row - 1
	}
	return nil
}

// cutBefore returns the plans whose last row the file completes as the first row of p.
func (h *history) cutBefore(p *plan) []*plan {
	return slices.DeleteFunc(h.prefixes(), func(old *plan) bool { return h.starts[old.ID] != p.From || old.Rows == p.From })
}

// checkUncertainPast refuses a new plan whose rows cannot be told from those of an earlier one.
func (h *history) checkUncertainPast(p *plan) error {
	if h.again {
		return nil
	}
	for _, cut := range h.cutBefore(p) {
		if h.found[cut.Unended.Values] { // so the row was whole, and others were put in before it
			return errLoadedTwice("an earlier version of it", cut.Rows)
		}
	}
	return h.checkOldPlans(p.From)
}

// alias returns the plan that teaches the ledger the name and values of a file whose rows it had, or nil if it knows them.
func (h *history) alias(s shape) *plan {
	base := h.longest()
	known := func(p *plan) bool { return h.starts[p.ID] == h.rows && p.File == h.file && p.byValues(h.pattern) }
	if h.again || base == nil || h.starts[base.ID] < h.rows || slices.ContainsFunc(h.prefixes(), known) {
		return nil
	}
	p := h.draft()
	p.From, p.Base, p.Offset, p.Shape, p.Done = p.Rows, base.ID, base.Offset, &s, true
	p.Priority, p.DelayMillis = base.Priority, base.DelayMillis
	p.identify()
	return p
}

// versions returns the plans that still matter, and of whose file this one is another version.
// Under one file name a few shared rows show that. Under another it takes the same next row after
// the same earlier load, since a file of picked rows is a library of its own.
func (h *history) versions() (versions []*plan) {
	replaced := h.replaced(false)
	namesakes := h.namesakes(func(p *plan) bool { return replaced[p.ID] })
	for rowHash := range h.found {
		for _, p := range h.remembered[rowHash] {
			if _, named := namesakes[p]; !replaced[p.ID] && !slices.Contains(versions, p) && h.resembles(p, named) {
				versions = append(versions, p)
			}
		}
	}
	slices.SortFunc(versions, comparePlans)
	return versions
}

func (h *history) resembles(p *plan, named bool) bool {
	theirs, own := &p.sketch, &h.text
	if p.byValues(h.pattern) {
		theirs, own = p.Values, &h.values
	}
	if !named {
		return bytes.Equal(p.Pattern, h.pattern) && p.From == h.newFrom && h.starts[p.Base] > 0 && theirs.First == own.First
	}
	return h.hasPartOf(theirs) || h.readsNumbersOtherwise(p) && h.hasPartOf(&p.sketch)
}

// readsNumbersOtherwise reports whether the file may have another decimal mark than p, as later rows can show.
// Only then is a row of the same text and other values the same row. Old plans may not have recorded their mark.
func (h *history) readsNumbersOtherwise(p *plan) bool {
	own, theirs := cmp.Or(h.marks.Proved, h.marks.Assumed), cmp.Or(p.Marks.Proved, p.Marks.Assumed)
	return own != 0 && own != theirs && (theirs != 0 || p.Hashes == "")
}

func (h *history) hasPartOf(s *sketch) bool {
	shared := 0
	for _, rowHash := range s.Sample {
		if h.found[rowHash] {
			shared++
		}
	}
	return h.found[s.First] || shared*4 >= len(s.Sample)
}

// conflict refuses to repeat rows of an old plan by accident.
func (h *history) conflict(old *plan, o Options) error {
	retyped, version := !bytes.Equal(old.Pattern, h.pattern), "an earlier version of it"
	if old.File != h.file {
		version += ", " + old.File + ","
	}
	switch {
	case h.again, h.starts[old.ID] > 0 && !retyped, retyped && o.Types != nil:
		return nil
	case retyped:
		return fmt.Errorf("%s was loaded as %s, and this one is %s; give --again to load all of it anew",
			version, notation.Text(old.Pattern), notation.Text(h.pattern))
	default:
		return errLoadedTwice(version, old.Rows)
	}
}

var errTwice = errors.New("some of those rows would be loaded twice")

func errLoadedTwice(version string, rows uint64) error {
	return fmt.Errorf("%s with %d rows was loaded, and %w; "+
		"give --again to load all of it anew, or put only the new rows in another file", version, rows, errTwice)
}

// unfinished returns p and the plans that it extends, back to one that is done.
func (h *history) unfinished(p *plan) (parts []*plan) {
	for ; p != nil && !p.Done; p = h.plans[p.Base] {
		parts = slices.Insert(parts, 0, p)
	}
	return parts
}
