package loader

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// sampleSize is how many rows of a plan are remembered, to recognise an edited file.
const sampleSize = 16

// plan is the loading of rows From to Rows of one file.
type plan struct {
	ID      string `json:"id"`
	File    string `json:"file"` // without its folder
	Pattern []byte `json:"pattern"`
	From    uint64 `json:"from,omitempty"`
	Rows    uint64 `json:"rows"`
	Digest  uint64 `json:"digest"`         // of the first Rows rows
	Base    string `json:"base,omitempty"` // the plan that ends at From
	Copy    int    `json:"copy,omitempty"` // counts loads that were repeated on purpose
	// First is the hash of row From. Sample is the lowest hashes from there on.
	First  uint64   `json:"first"`
	Sample []uint64 `json:"sample"`
	// Replaces are earlier plans of versions of the file, which no longer matter.
	Replaces []string `json:"replaces,omitempty"`
	Done     bool     `json:"done,omitempty"`
	// Run is shared by the plans that one command made.
	Run   string `json:"run,omitempty"`
	Shape *shape `json:"shape,omitempty"`
	// Offset is added to a row's place in the file to give its number.
	Offset uint64 `json:"offset,omitempty"`
	// Priority and DelayMillis are the rows'. A resumed load must repeat them, since they are part of each request.
	Priority    uint8  `json:"priority,omitempty"`
	DelayMillis uint64 `json:"delay_ms,omitempty"`

	// turn makes the request ID of a new plan's record. Of concurrent plans with one turn, only one is recorded.
	turn string
}

func (p *plan) schedule() wire.Schedule {
	return wire.Schedule{Priority: p.Priority, DelayMillis: p.DelayMillis}
}

// run names the plan's marker. Plans that version 0.1 made have one each.
func (p *plan) run() string { return cmp.Or(p.Run, p.ID) }

// shape takes a plan of version 0.1, which has only its pattern, to be numbered if it could be.
func (p *plan) shape(numbered bool) shape {
	if p.Shape != nil {
		return *p.Shape
	}
	var s shape
	for i, f := range tuple.Fields(p.Pattern, nil)[1:] {
		if i == 0 && numbered && f.Kind == tuple.Int {
			s.Numbered = true
		} else {
			s.Fields = append(s.Fields, field{Kind: f.Kind})
		}
	}
	return s
}

// digest sums up a sequence of rows.
type digest struct {
	hash *xxhash.Digest
	rows uint64
}

func newDigest() digest { return digest{hash: xxhash.New()} }

func (d *digest) add(rowHash uint64) {
	var b [8]byte
	binary.LittleEndian.PutUint64(b[:], rowHash)
	_, _ = d.hash.Write(b[:]) // never fails
	d.rows++
}

func (d *digest) sum() uint64 { return d.hash.Sum64() }

// history compares the file being surveyed with the earlier plans for one name.
type history struct {
	*ledger
	file  string
	again bool

	seen     digest
	ahead    []*plan         // by Rows; those that the survey has not passed
	prefixes []*plan         // by Rows; those whose rows the file starts with
	sought   map[uint64]bool // the remembered rows of plans for this file name, and whether it has them
	newFrom  uint64          // where the rows start that no plan for this file name has
	first    uint64
	sample   []uint64
}

func (l *ledger) history(file string, again bool) *history {
	h := &history{ledger: l, file: file, again: again, seen: newDigest(), ahead: l.sorted, sought: map[uint64]bool{}}
	for _, p := range l.sorted {
		if p.File == file {
			h.sought[p.First] = false
			for _, rowHash := range p.Sample {
				h.sought[rowHash] = false
			}
		}
	}
	return h
}

// see takes in the file's next row.
func (h *history) see(rowHash uint64) {
	if h.seen.rows == h.newFrom {
		h.first, h.sample = rowHash, nil
	}
	if len(h.sample) < sampleSize || rowHash < h.sample[sampleSize-1] {
		if at, found := slices.BinarySearch(h.sample, rowHash); !found {
			h.sample = slices.Insert(h.sample, at, rowHash)[:min(len(h.sample)+1, sampleSize)]
		}
	}
	if _, ok := h.sought[rowHash]; ok {
		h.sought[rowHash] = true
	}
	for h.seen.add(rowHash); len(h.ahead) > 0 && h.ahead[0].Rows == h.seen.rows; h.ahead = h.ahead[1:] {
		if p := h.ahead[0]; p.Digest == h.seen.sum() {
			h.prefixes = append(h.prefixes, p)
			if p.File == h.file && !h.again {
				h.newFrom = p.Rows
			}
		}
	}
}

// decide returns, in order, the plans that must run to complete the surveyed file.
func (h *history) decide(pattern []byte, o Options) ([]*plan, error) {
	for i, p := range h.prefixes {
		h.prefixes[i] = h.plans[p.ID] // the ledger may have been read again
	}
	h.prefixes = slices.DeleteFunc(h.prefixes, func(p *plan) bool { return p == nil || p.Rows == h.seen.rows })
	for _, p := range h.sorted { // which has the plans that were made since the survey
		if p.Rows == h.seen.rows && p.Digest == h.seen.sum() {
			h.prefixes = append(h.prefixes, p)
		}
	}
	var same, base *plan
	for _, p := range h.prefixes {
		switch {
		case !bytes.Equal(p.Pattern, pattern):
		case p.Rows == h.seen.rows:
			same = p
		case p.File == h.file && !h.again:
			base = p
		}
	}
	if same != nil && (!h.again || h.interrupted(same)) {
		return h.unfinished(same), nil
	}
	p := &plan{File: h.file, Pattern: pattern, Rows: h.seen.rows, Digest: h.seen.sum(), First: h.first, Sample: h.sample}
	p.Priority, p.DelayMillis = o.Schedule.Priority, o.Schedule.DelayMillis
	switch {
	case same != nil:
		p.Copy = same.Copy + 1
	case h.again:
		p.Copy = 1
	case base != nil:
		p.Base, p.From = base.ID, base.Rows
	}
	for _, old := range h.versions() {
		if err := h.conflict(old, p, o); err != nil {
			return nil, err
		}
		if h.again || !bytes.Equal(old.Pattern, pattern) {
			p.Replaces = append(p.Replaces, old.ID)
		}
	}
	if len(h.plans) == 0 {
		p.turn = "first"
	}
	switch {
	case !o.Number:
	case same != nil && same.From == 0:
		p.Offset = same.Offset
	case h.again:
		p.Offset = h.nextNumber(p.Replaces)
	default:
		next := h.nextNumber(nil)
		p.Offset, p.turn = next-p.From, cmp.Or(p.turn, fmt.Sprint(next))
	}
	p.ID = fmt.Sprintf("%.12x", sha256.Sum256(fmt.Append(nil, batchBytes, p.Pattern, p.Rows, p.Digest, p.Base, p.Copy, p.Offset)))
	p.turn = cmp.Or(p.turn, p.ID)
	return h.unfinished(p), nil
}

// versions returns the plans that still matter and share rows with the file.
func (h *history) versions() (versions []*plan) {
	replaced := h.replaced(false)
	for _, p := range h.sorted {
		if p.File != h.file || replaced[p.ID] {
			continue
		}
		shared := 0
		for _, rowHash := range p.Sample {
			if h.sought[rowHash] {
				shared++
			}
		}
		if h.sought[p.First] || shared*4 >= len(p.Sample) {
			versions = append(versions, p)
		}
	}
	return versions
}

// conflict refuses a new plan that would repeat rows of an old one by accident.
func (h *history) conflict(old, p *plan, o Options) error {
	prefix, retyped := slices.Contains(h.prefixes, old), !bytes.Equal(old.Pattern, p.Pattern)
	switch {
	case h.again, prefix && !retyped, retyped && o.Types != nil:
		return nil
	case retyped:
		return fmt.Errorf("an earlier version of it was loaded as %s, and this one is %s; give --again to load all of it anew",
			notation.Text(old.Pattern), notation.Text(p.Pattern))
	default:
		return fmt.Errorf("an earlier version of it with %d rows was loaded, and some of those rows would be loaded twice; "+
			"give --again to load all of it anew, or put only the new rows in another file", old.Rows)
	}
}

// unfinished returns p and the plans that it extends, back to one that is done.
func (h *history) unfinished(p *plan) (parts []*plan) {
	for ; p != nil && !p.Done; p = h.plans[p.Base] {
		parts = slices.Insert(parts, 0, p)
	}
	return parts
}
