package loader

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// rowsTag starts the ("loaded rows", name, text) tuples of the loading area. The text is a plan's ID, a space,
// and some hashes of its rows' values. They are written before the plan, and read only if a file may overlap it.
const rowsTag = "loaded rows"

const (
	// rememberedRows is how many rows one command remembers, which its files share equally.
	rememberedRows = 250_000
	// hashesInNote and notesInRequest keep a request well below its limit.
	hashesInNote, notesInRequest = 1024, 64
)

// rowSet holds the hashes of rows, or the lowest of them if there are over most.
// Two such sets keep the same of their shared rows, as far as both reach.
type rowSet struct {
	hashes []uint64
	most   int
	// ceiling is the highest hash that may still be kept. It is 0 until some have been dropped.
	ceiling uint64
}

func (s *rowSet) reset() { s.hashes, s.ceiling = s.hashes[:0], 0 }

func (s *rowSet) add(rowHash uint64) {
	if s.most == 0 || s.ceiling != 0 && rowHash > s.ceiling {
		return
	}
	if s.hashes = append(s.hashes, rowHash); len(s.hashes) > 2*s.most {
		s.sorted()
	}
}

func (s *rowSet) sorted() []uint64 {
	slices.Sort(s.hashes)
	if s.hashes = slices.Compact(s.hashes); len(s.hashes) > s.most {
		s.hashes, s.ceiling = s.hashes[:s.most], s.hashes[s.most-1]
	}
	return s.hashes
}

// rememberRows stores the rows of new plans. A repeat does no harm, and neither does a plan that is never recorded.
func (l *load) rememberRows(ctx context.Context, fresh []*plan) error {
	var texts []string
	for _, p := range fresh {
		for hashes := range slices.Chunk(p.rowHashes, hashesInNote) {
			packed, _ := binary.Append(nil, binary.LittleEndian, hashes) // of a fixed size
			texts = append(texts, p.ID+" "+base64.StdEncoding.EncodeToString(packed))
		}
	}
	for some := range slices.Chunk(texts, notesInRequest) {
		if err := putNamedNote(ctx, l.space, "", rowsTag, l.name, some...); err != nil {
			return err
		}
	}
	return nil
}

// readRows returns the remembered rows of each plan of the name.
func (l *load) readRows(ctx context.Context) (map[string][]uint64, error) {
	notes, err := readNotes(ctx, l.space, rowsTag, l.name)
	rows := map[string][]uint64{}
	for _, note := range notes {
		id, text, _ := strings.Cut(note.text, " ")
		packed, err := base64.StdEncoding.DecodeString(text)
		if err != nil {
			return nil, fmt.Errorf("cannot read the record of an earlier load: %w", err)
		}
		for ; len(packed) >= 8; packed = packed[8:] {
			rows[id] = append(rows[id], binary.LittleEndian.Uint64(packed))
		}
	}
	return rows, err
}

// checkOverlap refuses a new plan that shares a row with an earlier load of the same file name, unless the
// file starts with that load. Then the row is a repeat within the file.
func (l *load) checkOverlap(h *history, p *plan, readRows func() (map[string][]uint64, error)) error {
	if l.Again {
		return nil
	}
	for _, old := range h.namesakes() {
		if old.Run == l.run || h.starts[old.ID] > 0 || l.owned[old.ID] || !bytes.Equal(old.Pattern, p.Pattern) {
			continue
		}
		// Slices of one table overlap at an end, often by too few rows for a sample. A plan with a base
		// has only the file's new rows, so an end that was found may be among the others.
		if p.Base == "" && old.Values != nil && (h.found[old.Values.First] || h.found[old.Values.Last]) {
			return errLoadedTwice("an earlier version of it", old.Rows)
		}
		rows, err := readRows()
		if err != nil {
			return err
		}
		isShared := func(rowHash uint64) bool {
			_, found := slices.BinarySearch(p.rowHashes, rowHash)
			return found
		}
		if slices.ContainsFunc(rows[old.ID], isShared) {
			return errLoadedTwice("an earlier version of it", old.Rows)
		}
	}
	return nil
}

// namesakes returns the plans that were made for the file's name, and those that they extend.
func (h *history) namesakes() (plans []*plan) {
	seen := map[*plan]bool{}
	for _, p := range h.sorted {
		if p.File != h.file {
			continue
		}
		for ; p != nil && !seen[p]; p = h.plans[p.Base] {
			seen[p], plans = true, append(plans, p)
		}
	}
	return plans
}
