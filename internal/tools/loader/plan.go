package loader

import (
	"bytes"
	"cmp"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// plan is the loading of rows From to Rows of one file. A plan of no rows is an alias: it says
// that the rows of its base have also been seen under this file's name.
type plan struct {
	ID   string `json:"id"`
	File string `json:"file"` // without its folder
	// Pipe is the name of a named pipe, whose File is that of all pipes.
	Pipe string `json:"pipe,omitempty"`
	// Folder is the hash of the file's folder. It is 0 for a pipe, and before release 0.7.
	Folder  uint64 `json:"folder,omitempty"`
	Pattern []byte `json:"pattern"`
	From    uint64 `json:"from,omitempty"`
	Rows    uint64 `json:"rows"`
	Base    string `json:"base,omitempty"` // the plan that has the rows before From
	Copy    int    `json:"copy,omitempty"` // counts loads that were repeated on purpose
	// The plan's own sketch goes by the rows' text. Releases before 0.3 kept none of their Values.
	sketch
	Values *sketch `json:"values,omitempty"`
	// Hashes is the key under which the space has all its rows. Release 0.6 used the plan's ID.
	Hashes string `json:"hashes,omitempty"`
	// Unended is set if the last row had no line end, and so may have been written only in part.
	Unended *unendedRow `json:"unended,omitempty"`
	// Replaces are earlier plans of versions of the file, which no longer matter.
	Replaces []string `json:"replaces,omitempty"`
	Done     bool     `json:"done,omitempty"`
	// Run is shared by the plans that one command made.
	Run   string `json:"run,omitempty"`
	Shape *shape `json:"shape,omitempty"`
	// Marks is what the file has shown of its decimal mark.
	Marks tabular.Marks `json:"marks,omitzero"`
	// Offset is added to a row's place in the file to give its number.
	Offset uint64 `json:"offset,omitempty"`
	// Priority and DelayMillis are the rows'. A resumed load must repeat them, since they are part of each request.
	Priority    uint8  `json:"priority,omitempty"`
	DelayMillis uint64 `json:"delay_ms,omitempty"`
	// Recovery is the number of the cluster's last one before the rows were sent.
	Recovery uint64 `json:"recovery,omitempty"`
	// Resent is set if its rows were first sent before that recovery.
	Resent bool `json:"resent,omitempty"`

	// turn is a new plan's place among those of its name. Of concurrent plans with one turn, only one is recorded.
	turn int
	// newRows are the rows of a new plan.
	newRows rowList
}

type unendedRow struct {
	// Before is the digest of the values of the rows before it.
	Before uint64 `json:"before"`
	// Text is the start of its fields, for a message.
	Text string `json:"text"`
	// Values is the hash of its fields.
	Values uint64 `json:"values"`
	// Size is the file's, and Tail the hash of its last bytes. A writer that completes the row leaves those in place.
	Size int64  `json:"size"`
	Tail uint64 `json:"tail"`
}

func (p *plan) isAlias() bool { return p.From == p.Rows }

// mayBeFrom reports whether the plan's file was in a folder. Releases before 0.7 recorded none, and a pipe has none.
func (p *plan) mayBeFrom(folder uint64) bool {
	return p.Folder == 0 && p.Hashes == "" || p.Folder != 0 && p.Folder == folder
}

// byValues reports whether the plan's rows can be compared by their values with those of a file of this pattern.
func (p *plan) byValues(pattern []byte) bool {
	return p.Values != nil && bytes.Equal(p.Pattern, pattern)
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
