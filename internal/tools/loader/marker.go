package loader

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/bulk"
)

// markerTag starts the ("loading", name, text) tuples that hold back "wait". The text
// is "plan RUN PATH" from the first row of a run's plans until all are done, by whichever
// loader. Each loader also has "run NONCE@PROCESS:FINGERPRINT PATH" from its start to its end. A load that has
// covered the input of one that has ended removes its marker (dead_markers.go). On one machine the process tells
// whether it has ended. Elsewhere the nonce does, which starts with the loader's run, and which it changes every beat.
const markerTag, planKind = "loading", "plan"

const (
	beat, firstBytesPoll = time.Second, 20 * time.Millisecond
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
	space   bulk.Space
	name    string
	input   *input
	stopped bool
	run     string // starts each of its nonces
	cancel  context.CancelFunc
	done    chan struct{}

	mu   sync.Mutex
	text string
}

func startMarker(ctx context.Context, space bulk.Space, name string, in *input) (*runMarker, error) {
	m := &runMarker{space: space, name: name, input: in, run: in.run + "-" + rand.Text(), done: make(chan struct{})}
	given := in.given()
	m.text = m.newText(given)
	if err := putNote(ctx, space, markerTag, name, m.text); err != nil {
		return nil, err
	}
	// A beat is never cut short, so that no marker can arrive after stop.
	steady := context.WithoutCancel(ctx)
	beating, cancel := context.WithCancel(ctx)
	m.cancel = cancel
	go func() {
		defer close(m.done)
		for m.awaitBeat(beating, given) {
			given = in.given()
			m.renew(steady)
		}
	}()
	if err := in.record(ctx, space); err != nil {
		return nil, cmp.Or(err, m.stop(ctx))
	}
	return m, nil
}

// renew replaces the marker, if there is one, with one that says what is known by now. If that fails, the old one stands.
func (m *runMarker) renew(ctx context.Context) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if next := m.newText(m.input.given()); putNote(ctx, m.space, markerTag, m.name, next) == nil {
		_ = removeNote(ctx, m.space, markerTag, m.name, m.text) // stop removes what this misses
		m.text = next
	}
}

// awaitBeat ends early at a pipe's first bytes, since only they tell its marker from that of another pipe.
func (m *runMarker) awaitBeat(ctx context.Context, given int) bool {
	if given > 0 {
		return pace.Sleep(ctx, beat)
	}
	for end := time.Now().Add(beat); pace.Sleep(ctx, firstBytesPoll); {
		if m.input.given() > 0 || time.Now().After(end) {
			return true
		}
	}
	return false
}

func (m *runMarker) newText(given int) string {
	opened, fingerprint := m.input.opened.Load(), ""
	if m.input.isPlanned.Load() {
		fingerprint = plannedFingerprint
	} else if opened.sources != nil {
		fingerprint = fingerprintOf(opened.sources, min(given, givenBy(opened.sources)), (*source).content)
	}
	return "run " + m.run + rand.Text() + "@" + thisProcess() + ":" + fingerprint + " " + opened.label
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

// namesHolding returns the names of the markers that hold back a wait for name.
func namesHolding(name string) []string { return slices.Compact([]string{name, admin.AnyName}) }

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

// note is a (tag, name, text) tuple of the loading area.
type note struct{ name, text string }

// readNotes takes a string or a wildcard as the name.
func readNotes(ctx context.Context, space bulk.Space, tag string, name any) (notes []note, err error) {
	err = scanNotes(ctx, space, func(fields []tuple.Field) {
		notes = append(notes, note{string(fields[1].Data), string(fields[2].Data)})
	}, tag, name, tuple.String)
	if err != nil {
		return nil, err
	}
	return notes, nil
}

// scanNotes visits the tuples of the loading area that match a pattern's fields.
func scanNotes(ctx context.Context, space bulk.Space, visit func([]tuple.Field), match ...any) error {
	pattern, err := tuple.Append(nil, match...)
	if err != nil {
		return err
	}
	for page, err := range space.Scan(ctx, wire.Loading, pattern) {
		for batch := page.Tuples; err == nil && len(batch) > 0; {
			var fields []tuple.Field
			if fields, batch, err = tuple.Read(batch, nil); err == nil {
				visit(fields)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func putNote(ctx context.Context, space bulk.Space, tag, name, text string) error {
	return putNamedNote(ctx, space, "", tag, name, text)
}

func putNamedNote(ctx context.Context, space bulk.Space, id, tag, name string, texts ...string) (err error) {
	var encoded []byte
	for _, text := range texts {
		if encoded, err = tuple.Append(encoded, tag, name, text); err != nil {
			return err
		}
	}
	_, err = space.Call(ctx, wire.Request{Op: wire.OpOut, Area: wire.Loading, Tuples: encoded, Name: id})
	return err
}

func removeNote(ctx context.Context, space bulk.Space, tag, name, text string) error {
	encoded, err := tuple.Append(nil, tag, name, text)
	if err == nil {
		_, err = space.Call(ctx, wire.Request{Op: wire.OpInp, Area: wire.Loading, Pattern: encoded})
	}
	return err
}
