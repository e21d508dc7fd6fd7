package loader

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/tools/bulk"
)

// planTag starts the ("loaded", name, plan as JSON) tuples of the loading area. A
// plan is written before its first row, and again with Done after its last.
const planTag = "loaded"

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
	space      bulk.Space
	name, file string
	again      bool
	plans      map[string]*plan

	seen     digest
	ahead    []*plan         // by Rows; those that the survey has not passed
	prefixes []*plan         // by Rows; those whose rows the file starts with
	sought   map[uint64]bool // the remembered rows of plans for this file name, and whether it has them
	newFrom  uint64          // where the rows start that no plan for this file name has
	first    uint64
	sample   []uint64
}

func newHistory(name, file string, again bool, plans []*plan) *history {
	h := &history{name: name, file: file, again: again, plans: map[string]*plan{}, seen: newDigest(), sought: map[uint64]bool{}}
	for _, p := range plans {
		if h.plans[p.ID] == nil || p.Done {
			h.plans[p.ID] = p
		}
		if p.File == file {
			h.sought[p.First] = false
			for _, rowHash := range p.Sample {
				h.sought[rowHash] = false
			}
		}
	}
	h.ahead = slices.SortedFunc(maps.Values(h.plans), func(a, b *plan) int {
		return slices.Compare([]uint64{a.Rows, uint64(a.Copy), a.From}, []uint64{b.Rows, uint64(b.Copy), b.From})
	})
	return h
}

func readHistory(ctx context.Context, space bulk.Space, name, file string, again bool) (*history, error) {
	var plans []*plan
	notes, err := readNotes(ctx, space, planTag, name)
	if err != nil {
		return nil, err
	}
	for _, note := range notes {
		p := &plan{}
		if err := json.Unmarshal([]byte(note.text), p); err != nil {
			return nil, fmt.Errorf("cannot read the record of an earlier load: %w", err)
		}
		plans = append(plans, p)
	}
	h := newHistory(name, file, again, plans)
	h.space = space
	return h, nil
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
			if h.prefixes = append(h.prefixes, p); p.File == h.file && !h.again {
				h.newFrom = p.Rows
			}
		}
	}
}

// decide returns, in order, the plans that must run to complete the surveyed file.
func (h *history) decide(pattern []byte, o Options) ([]*plan, error) {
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
	if same != nil && (!h.again || same.Copy > 0 && !same.Done) {
		return h.unfinished(same), nil
	}
	p := &plan{File: h.file, Pattern: pattern, Rows: h.seen.rows, Digest: h.seen.sum(), First: h.first, Sample: h.sample}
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
	p.ID = fmt.Sprintf("%.12x", sha256.Sum256(fmt.Append(nil, batchBytes, p.Pattern, p.Rows, p.Digest, p.Base, p.Copy)))
	return h.unfinished(p), nil
}

// versions returns the plans that still matter and share rows with the file.
func (h *history) versions() (versions []*plan) {
	replaced := h.replaced(false)
	for _, id := range slices.Sorted(maps.Keys(h.plans)) {
		p, shared := h.plans[id], 0
		for _, rowHash := range p.Sample {
			if h.sought[rowHash] {
				shared++
			}
		}
		if !replaced[id] && p.File == h.file && (h.sought[p.First] || shared*4 >= len(p.Sample)) {
			versions = append(versions, p)
		}
	}
	return versions
}

func (h *history) replaced(onlyByDone bool) map[string]bool {
	replaced := map[string]bool{}
	for _, p := range h.plans {
		for _, id := range p.Replaces {
			replaced[id] = replaced[id] || p.Done || !onlyByDone
		}
	}
	return replaced
}

// conflict refuses a new plan that would repeat rows of an old one by accident.
func (h *history) conflict(old, p *plan, o Options) error {
	prefix, retyped := slices.Contains(h.prefixes, old), !bytes.Equal(old.Pattern, p.Pattern)
	switch {
	case h.again, prefix && !retyped, retyped && (o.Types != nil || prefix && old.Rows == p.Rows):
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

// begin records a plan and marks it as unfinished.
func (h *history) begin(ctx context.Context, p *plan, path string) error {
	if err := putNote(ctx, h.space, markerTag, h.name, planMarker(p.ID, path)); err != nil || h.plans[p.ID] != nil {
		return err
	}
	return h.record(ctx, p)
}

func (h *history) finish(ctx context.Context, p *plan) error {
	p.Done = true
	return h.record(ctx, p)
}

func (h *history) record(ctx context.Context, p *plan) error {
	h.plans[p.ID] = p
	text, _ := json.Marshal(p) // a plain struct
	return putNote(ctx, h.space, planTag, h.name, string(text))
}

// settled reports whether nobody needs to wait for the plan with this ID.
func (h *history) settled(id string) bool {
	return h.plans[id] != nil && h.plans[id].Done || h.replaced(true)[id]
}
