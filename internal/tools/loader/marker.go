package loader

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/bulk"
)

// markerTag starts the ("loading", name, text) tuples that hold back "wait". The text
// is "plan ID PATH" from a plan's first row until it is done, by whichever run. It is
// "run NONCE PATH" while a loader runs, because until it has read the whole input it
// has no plan. A live loader changes its nonce every beat, which lets the next load
// of that path tell the marker of a killed loader from that of a concurrent one.
const markerTag = "loading"

const (
	beat       = time.Second
	staleAfter = 3 * beat
	// lastCallWait bounds the removal of a marker by a load that was told to stop.
	lastCallWait = 5 * time.Second
)

func planMarker(id, path string) string { return "plan " + id + " " + path }

func parseMarker(text string) (kind, id, path string) {
	kind, text, _ = strings.Cut(text, " ")
	id, path, _ = strings.Cut(text, " ")
	return kind, id, path
}

// runMarker is a running loader's marker.
type runMarker struct {
	space      bulk.Space
	name, path string
	run        string // starts each of its nonces
	cancel     context.CancelFunc
	done       chan struct{}
}

func startMarker(ctx context.Context, space bulk.Space, name, path string) (*runMarker, error) {
	m := &runMarker{space: space, name: name, path: path, run: rand.Text(), done: make(chan struct{})}
	text := m.newText()
	if err := putNote(ctx, space, markerTag, name, text); err != nil {
		return nil, err
	}
	// A beat is never cut short, so that no marker can arrive after stop.
	steady := context.WithoutCancel(ctx)
	ctx, m.cancel = context.WithCancel(ctx)
	go func() {
		defer close(m.done)
		for pace.Sleep(ctx, beat) {
			if next := m.newText(); putNote(steady, space, markerTag, name, next) == nil {
				_ = removeNote(steady, space, markerTag, name, text) // stop removes what this misses
				text = next
			}
		}
	}()
	return m, nil
}

func (m *runMarker) newText() string { return "run " + m.run + rand.Text() + " " + m.path }

// stop removes the marker, even if ctx has ended.
func (m *runMarker) stop(ctx context.Context) error {
	m.cancel()
	last, cancel := pace.Outlive(ctx, lastCallWait)
	defer cancel()
	select {
	case <-m.done:
	case <-last.Done():
	}
	_, err := removeMarkers(last, m.space, m.name, func(text string) bool { return strings.Contains(text, m.run) })
	return err
}

// clearStale removes the markers of settled plans, and of dead runs on the same path.
func (m *runMarker) clearStale(ctx context.Context, settled func(planID string) bool) error {
	var suspects []string
	_, err := removeMarkers(ctx, m.space, m.name, func(text string) bool {
		kind, id, path := parseMarker(text)
		if kind == "run" && path == m.path && !strings.HasPrefix(id, m.run) {
			suspects = append(suspects, text)
		}
		return kind == "plan" && settled(id)
	})
	if err != nil || suspects == nil {
		return err
	}
	if !pace.Sleep(ctx, staleAfter) {
		return ctx.Err()
	}
	_, err = removeMarkers(ctx, m.space, m.name, func(text string) bool { return slices.Contains(suspects, text) })
	return err
}

func removeMarkers(ctx context.Context, space bulk.Space, name string, chosen func(text string) bool) (removed int, err error) {
	markers, err := readNotes(ctx, space, markerTag, name)
	for _, marker := range markers {
		if err == nil && chosen(marker.text) {
			err = removeNote(ctx, space, markerTag, name, marker.text)
			removed++
		}
	}
	return removed, err
}

// Together holds back "wait" from before the loads of several files until all of them
// have succeeded, in this run or in a later one.
func Together(ctx context.Context, space bulk.Space, name string, paths []string, loadAll func() error) error {
	id := xxhash.Sum64String(strings.Join(paths, "\x00"))
	marker := strings.ToValidUTF8(fmt.Sprintf("files %x %s and %d more", id, paths[0], len(paths)-1), "?")
	if err := putNote(ctx, space, markerTag, name, marker); err != nil {
		return err
	}
	if err := loadAll(); err != nil {
		return err
	}
	_, err := removeMarkers(ctx, space, name, func(text string) bool { return text == marker })
	return err
}

// Pending is a load that is running or was interrupted.
type Pending struct {
	As   string `json:"as"`
	File string `json:"file"`
}

// ListPending returns the space's unfinished loads.
func ListPending(ctx context.Context, space bulk.Space) (pending []Pending, err error) {
	markers, err := readNotes(ctx, space, markerTag, tuple.String)
	for _, marker := range markers {
		_, _, path := parseMarker(marker.text)
		if load := (Pending{marker.name, path}); !slices.Contains(pending, load) {
			pending = append(pending, load)
		}
	}
	return pending, err
}

// Abandon stops "wait" from waiting for the interrupted loads of one name, and
// reports whether there were any. They can still be resumed.
func Abandon(ctx context.Context, space bulk.Space, name string) (bool, error) {
	removed, err := removeMarkers(ctx, space, name, func(string) bool { return true })
	return removed > 0, err
}

// note is a (tag, name, text) tuple of the loading area.
type note struct{ name, text string }

// readNotes takes a string or a wildcard as the name.
func readNotes(ctx context.Context, space bulk.Space, tag string, name any) (notes []note, err error) {
	pattern, err := tuple.Append(nil, tag, name, tuple.String)
	if err != nil {
		return nil, err
	}
	for page, err := range space.Scan(ctx, wire.Loading, pattern) {
		for batch := page.Tuples; err == nil && len(batch) > 0; {
			var fields []tuple.Field
			if fields, batch, err = tuple.Read(batch, nil); err == nil {
				notes = append(notes, note{string(fields[1].Data), string(fields[2].Data)})
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return notes, nil
}

func putNote(ctx context.Context, space bulk.Space, tag, name, text string) error {
	encoded, err := tuple.Append(nil, tag, name, text)
	if err == nil {
		_, err = space.Call(ctx, wire.Request{Op: wire.OpOut, Area: wire.Loading, Tuples: encoded})
	}
	return err
}

func removeNote(ctx context.Context, space bulk.Space, tag, name, text string) error {
	encoded, err := tuple.Append(nil, tag, name, text)
	if err == nil {
		_, err = space.Call(ctx, wire.Request{Op: wire.OpInp, Area: wire.Loading, Pattern: encoded})
	}
	return err
}
