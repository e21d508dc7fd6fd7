package loader

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/bulk"
)

// markerTag starts the ("loading", name, text) tuples that hold back "wait". The text
// is "plan RUN PATH" from the first row of a run's plans until all are done, by whichever
// loader. Until a loader has read its whole input it has no plan, and the text is
// "run NONCE@PROCESS:FINGERPRINT PATH". The next load of the same input removes the marker of a loader that has
// ended. On one machine the process tells that. Elsewhere the nonce does, which a live loader changes every beat.
const markerTag, planKind = "loading", "plan"

const (
	beat = time.Second
	// lastCallWait bounds the removal of a marker by a load that was told to stop.
	lastCallWait = 5 * time.Second
)

// staleAfter is how long a marker must stand still to count as dead. Tests shorten it.
var staleAfter = 3 * beat

func parseMarker(text string) (kind, id, path string) {
	kind, text, _ = strings.Cut(text, " ")
	id, path, _ = strings.Cut(text, " ")
	return kind, id, path
}

// runMarker is a running loader's marker.
type runMarker struct {
	space      bulk.Space
	name, path string
	sources    []*source
	stopped    bool
	run        string // starts each of its nonces
	cancel     context.CancelFunc
	done       chan struct{}
}

func startMarker(ctx context.Context, space bulk.Space, name string, files []*file) (*runMarker, error) {
	m := &runMarker{space: space, name: name, path: files[0].source.name, run: rand.Text(), done: make(chan struct{})}
	if len(files) > 1 {
		m.path += fmt.Sprintf(" and %d more", len(files)-1)
	}
	for _, f := range files {
		m.sources = append(m.sources, f.source)
	}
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

func (m *runMarker) newText() string {
	return "run " + m.run + rand.Text() + "@" + thisProcess() + ":" + fingerprintOf(m.sources) + " " + m.path
}

// leave lets the marker stand, as a killed loader does.
func (m *runMarker) leave() {
	if m != nil {
		m.cancel()
	}
}

// stop removes the marker, if there is one, even if ctx has ended.
func (m *runMarker) stop(ctx context.Context) error {
	if m == nil || m.stopped {
		return nil
	}
	m.cancel()
	last, cancel := pace.Outlive(ctx, lastCallWait)
	defer cancel()
	select {
	case <-m.done:
	case <-last.Done():
	}
	_, err := removeMarkers(last, m.space, m.name, func(text string) bool { return strings.Contains(text, m.run) })
	m.stopped = err == nil
	return err
}

// clearDead removes the markers of loaders that were interrupted while they checked the same input.
// All pipes have one path, so there the path counts only if the loader is known to have ended.
func (m *runMarker) clearDead(ctx context.Context) error {
	var suspects []string
	own := fingerprintOf(m.sources)
	markers, err := readNotes(ctx, m.space, markerTag, m.name)
	for _, marker := range markers {
		kind, id, path := parseMarker(marker.text)
		id, fingerprint, _ := strings.Cut(id, ":")
		_, process, _ := strings.Cut(id, "@")
		ended, known := fateOf(process)
		sameInput := own != "" && fingerprint == own || path == m.path && (ended || !strings.HasPrefix(path, pipeName))
		if kind != planKind && sameInput && (ended || !known) {
			suspects = append(suspects, marker.text)
		}
	}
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
	return putNamedNote(ctx, space, "", tag, name, text)
}

func putNamedNote(ctx context.Context, space bulk.Space, id, tag, name, text string) error {
	encoded, err := tuple.Append(nil, tag, name, text)
	if err == nil {
		_, err = space.Call(ctx, wire.Request{Op: wire.OpOut, Area: wire.Loading, Tuples: encoded, Name: id})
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
