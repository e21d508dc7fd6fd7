package loader

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/bulk"
)

// inputTag starts the ("input", run, part of an inputRecord as JSON) tuples of the loading area, which last as long as the run's marker.
const inputTag = "input"

// pathsAtOnce fit one tuple.
const pathsAtOnce = 128

// inputRecord is what a loader was given to do.
type inputRecord struct {
	Host string `json:"host,omitempty"`
	// Paths are the user's, in full. They are bytes, since JSON would change those that are not UTF-8.
	Paths [][]byte `json:"paths,omitempty"`
	// Runs are the earlier ones whose plans it completes.
	Runs []string `json:"runs,omitempty"`
}

// input is what a load's markers say of it.
type input struct {
	run    string
	paths  []string
	opened atomic.Pointer[openedInput]
	// isPlanned is set once the markers of plans speak for all the rows.
	isPlanned atomic.Bool
	// recorded holds the runs that the space has a record of.
	recorded map[string]bool
}

// openedInput has no sources until all are open.
type openedInput struct {
	label   string
	sources []*source
}

func newInput(run string, given []string) *input {
	in := &input{run: run, recorded: map[string]bool{}}
	for _, path := range given {
		in.paths = append(in.paths, fullPath(path))
	}
	in.opened.Store(&openedInput{label: in.firstLabel()})
	return in
}

func (in *input) firstLabel() string { return strings.ToValidUTF8(andMore(in.paths), "?") }

func (in *input) noteOpened(sources []*source) {
	label := andMore(append([]string{sources[0].name}, in.paths[1:]...))
	if first := strings.ToValidUTF8(in.paths[0], "?"); sources[0].name != first {
		label += " and the rest of " + first
	}
	in.opened.Store(&openedInput{label, sources})
}

func (in *input) given() int { return givenBy(in.opened.Load().sources) }

func thisHost() string {
	host, _ := os.Hostname() // Machines without a name count as one.
	return host
}

// record stores the paths, unless it has done so.
func (in *input) record(ctx context.Context, space bulk.Space) error {
	if in.recorded[in.run] {
		return nil
	}
	for paths := range slices.Chunk(in.paths, pathsAtOnce) {
		part := inputRecord{Host: thisHost()}
		for _, path := range paths {
			part.Paths = append(part.Paths, []byte(path))
		}
		if err := in.put(ctx, space, part); err != nil {
			return err
		}
	}
	in.recorded[in.run] = true
	return nil
}

// recordRun says that the load works on the plans of a run.
func (in *input) recordRun(ctx context.Context, space bulk.Space, run string) error {
	if in.recorded[run] {
		return nil
	}
	in.recorded[run] = true
	return in.put(ctx, space, inputRecord{Runs: []string{run}})
}

func (in *input) put(ctx context.Context, space bulk.Space, part inputRecord) error {
	text, _ := json.Marshal(part) // a plain struct
	return putNote(ctx, space, inputTag, in.run, string(text))
}

// readInput finds nothing for a loader of a release before 0.5.
func readInput(ctx context.Context, space bulk.Space, run string) (whole inputRecord, err error) {
	notes, err := readNotes(ctx, space, inputTag, run)
	for _, note := range notes {
		var part inputRecord
		if json.Unmarshal([]byte(note.text), &part) == nil {
			whole = inputRecord{cmp.Or(whole.Host, part.Host), append(whole.Paths, part.Paths...), append(whole.Runs, part.Runs...)}
		}
	}
	return whole, err
}

func forgetInput(ctx context.Context, space bulk.Space, run string) error {
	pattern, err := tuple.Append(nil, inputTag, run, tuple.String)
	for found := true; found && err == nil; {
		var reply wire.Reply
		reply, err = space.Call(ctx, wire.Request{Op: wire.OpInp, Area: wire.Loading, Pattern: pattern})
		found = len(reply.Tuples) > 0
	}
	return err
}
