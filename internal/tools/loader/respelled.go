package loader

import (
	"bytes"
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// Plans of releases before 0.3 know their rows only by hashes of the text. To tell whether a file may be
// one of theirs that has been saved again, its first row is spelled in the usual ways and hashed.

// textOnly returns the plans of a pattern whose values no later load has seen, and that a file of this many rows could start with.
func (h *history) textOnly() []*plan {
	learned := map[string]bool{}
	for _, p := range h.sorted {
		if p.isAlias() && p.Values != nil {
			for base := h.plans[p.Base]; base != nil && !learned[base.ID]; base = h.plans[base.Base] {
				learned[base.ID] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(h.sorted), func(p *plan) bool {
		return p.Values != nil || p.From > 0 || p.Rows > h.rows || learned[p.ID] || !bytes.Equal(p.Pattern, h.pattern)
	})
}

// findRespelled returns the plan that began with the file's first row in some spelling, or nil. fields are that row's tuple.
func (f *file) findRespelled(plans []*plan, fields []tuple.Field) *plan {
	if len(plans) == 0 {
		return nil
	}
	byFirst := map[uint64]*plan{}
	for _, p := range plans {
		byFirst[p.First] = p
	}
	// The name is a cell too if the first column holds it.
	ordered := slices.Concat(fields[:len(f.schema.Columns)-len(f.places)], fields[len(fields)-len(f.places):])
	asSaved, indexes := slices.Clone(ordered), make([]int, len(ordered))
	for i, place := range f.places {
		asSaved[place] = fields[len(fields)-len(f.places)+i]
	}
	for i := range indexes {
		indexes[i] = f.schema.Columns[i].Index()
	}
	layouts := [][]tuple.Field{asSaved}
	if !slices.IsSorted(f.places) {
		layouts = append(layouts, ordered)
	}
	for _, cells := range layouts {
		for rowHash := range tabular.SpelledHashes(indexes, cells) {
			if p := byFirst[rowHash]; p != nil {
				return p
			}
		}
	}
	return nil
}
