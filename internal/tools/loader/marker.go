package loader

import (
	"context"
	"crypto/rand"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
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
	space      bulk.Space
	name, path string
	sources    []*source
	stopped    bool
	run        string // starts each of its nonces
	cancel     context.CancelFunc
	done       chan struct{}
}

func startMarker(ctx context.Context, space bulk.Space, name, input string, files []*file) (*runMarker, error) {
	m := &runMarker{space: space, name: name, path: input, run: rand.Text(), done: make(chan struct{})}
	for _, f := range files {
		m.sources = append(m.sources, f.source)
	}
	given := givenBy(m.sources)
	text := m.newText(given)
	if err := putNote(ctx, space, markerTag, name, text); err != nil {
		return nil, err
	}
	// A beat is never cut short, so that no marker can arrive after stop.
	steady := context.WithoutCancel(ctx)
	ctx, m.cancel = context.WithCancel(ctx)
	go func() {
		defer close(m.done)
		for m.awaitBeat(ctx, given) {
			given = givenBy(m.sources)
			if next := m.newText(given); putNote(steady, space, markerTag, name, next) == nil {
				_ = removeNote(steady, space, markerTag, name, text) // stop removes what this misses
				text = next
			}
		}
	}()
	return m, nil
}

// awaitBeat ends early at a pipe's first bytes, since only they tell its marker from that of another pipe.
func (m *runMarker) awaitBeat(ctx context.Context, given int) bool {
	if given > 0 {
		return pace.Sleep(ctx, beat)
	}
	for end := time.Now().Add(beat); pace.Sleep(ctx, firstBytesPoll); {
		if givenBy(m.sources) > 0 || time.Now().After(end) {
			return true
		}
	}
	return false
}

func (m *runMarker) newText(given int) string {
	return "run " + m.run + rand.Text() + "@" + thisProcess() + ":" + fingerprintOf(m.sources, given) + " " + m.path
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

// supersedes reports whether a marker is that of an earlier load of the same input, provided that it stands still.
// All pipes have one path, so a pipe whose loader is not known to have ended must also have started alike.
func (m *runMarker) supersedes(text string) bool {
	kind, id, path := parseMarker(text)
	id, fingerprint, _ := strings.Cut(id, ":")
	_, process, namesProcess := strings.Cut(id, "@") // releases before 0.3 go by the path alone
	ended, known := fateOf(process)
	if kind == planKind || known && !ended {
		return false
	}
	_, length, partial := strings.Cut(fingerprint, "/")
	given, err := strconv.Atoi(length)
	if err != nil || given < 0 {
		given = pipeFingerprintBytes
	}
	alike := fingerprint == fingerprintOf(m.sources, given)
	return alike && !partial || path == m.path && (alike || ended || !namesProcess || !strings.HasPrefix(path, pipeName))
}

// clearDead removes the markers of loaders that were interrupted while they checked the same input, also before they knew its name.
func (m *runMarker) clearDead(ctx context.Context) error {
	var suspects []note
	for _, name := range namesHolding(m.name) {
		markers, err := readNotes(ctx, m.space, markerTag, name)
		if err != nil {
			return err
		}
		suspects = append(suspects, slices.DeleteFunc(markers, func(marker note) bool { return !m.supersedes(marker.text) })...)
	}
	if len(suspects) > 0 && !pace.Sleep(ctx, staleAfter) {
		return ctx.Err()
	}
	for _, marker := range suspects { // a live loader has replaced its own by now
		if err := removeNote(ctx, m.space, markerTag, marker.name, marker.text); err != nil {
			return err
		}
	}
	return nil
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

// Abandon stops "wait" from waiting for the interrupted loads of one name and those that never
// learned theirs, and reports whether there were any. They can still be resumed.
func Abandon(ctx context.Context, space bulk.Space, name string) (found bool, err error) {
	for _, name := range namesHolding(name) {
		removed, err := removeMarkers(ctx, space, name, func(string) bool { return true })
		if found = found || removed > 0; err != nil {
			return found, err
		}
	}
	return found, nil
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
