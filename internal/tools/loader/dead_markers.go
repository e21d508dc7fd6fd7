package loader

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/storage"
)

// plannedFingerprint says that a dead loader's marker is not needed, since those of its plans hold back "wait".
const plannedFingerprint = "planned"

// seenMarker is another loader's marker, or that of a run's plans.
type seenMarker struct {
	note
	isPlan bool
	// process is empty before release 0.3, and fingerprint until the files are open.
	run, process, fingerprint, label string
}

func seeMarker(n note) seenMarker {
	kind, id, label := parseMarker(n.text)
	m := seenMarker{note: n, isPlan: kind == planKind, run: id, label: label}
	if m.isPlan {
		return m
	}
	id, m.fingerprint, _ = strings.Cut(id, ":")
	id, m.process, _ = strings.Cut(id, "@")
	var namesRun bool
	if m.run, _, namesRun = strings.Cut(id, "-"); !namesRun {
		m.run = id[:len(id)/2] // Before release 0.5, the first half of a nonce stayed the same.
	}
	return m
}

// markersHolding returns the markers that hold back a wait for name.
func markersHolding(ctx context.Context, space bulk.Space, name string) (markers []seenMarker, err error) {
	for _, name := range namesHolding(name) {
		notes, err := readNotes(ctx, space, markerTag, name)
		if err != nil {
			return nil, err
		}
		for _, n := range notes {
			markers = append(markers, seeMarker(n))
		}
	}
	return markers, nil
}

// remove also deletes the record of a dead loader's input.
func (m seenMarker) remove(ctx context.Context, space bulk.Space) error {
	if err := removeNote(ctx, space, markerTag, m.name, m.text); err != nil || m.isPlan {
		return err
	}
	return forgetInput(ctx, space, m.run)
}

// awaitBeats returns the runs whose loaders renew their markers, given those that stood before.
func awaitBeats(ctx context.Context, space bulk.Space, name string, before []seenMarker) (live map[string]bool, err error) {
	if !pace.Sleep(ctx, staleAfter) {
		return nil, ctx.Err()
	}
	after, err := markersHolding(ctx, space, name)
	live = map[string]bool{}
	for _, m := range after {
		if !m.isPlan && !slices.Contains(before, m) {
			live[m.run] = true
		}
	}
	return live, err
}

// clearDead removes the markers of interrupted loaders whose input the load has covered, also if they never knew its name.
func (l *load) clearDead(ctx context.Context) error {
	markers, err := markersHolding(ctx, l.space, l.marker.name)
	if err != nil {
		return err
	}
	covered, left := map[string]bool{}, map[string]string{}
	for _, m := range markers { // A loader that died within a beat has left two, and the later one knows more.
		ended, known := fateOf(m.process)
		if m.isPlan || known && !ended {
			continue
		}
		record, err := readInput(ctx, l.space, m.run)
		if err != nil {
			return err
		}
		if covered[m.run] = l.supersedes(ctx, m, record); ended {
			left[m.run] = m.label
		}
	}
	for run, label := range left {
		if !covered[run] && l.Warn != nil {
			l.Warn(fmt.Sprintf("an interrupted load of other input, %s, still holds back wait; run it again, or give it up with --abandon", label))
		}
	}
	if !slices.ContainsFunc(markers, func(m seenMarker) bool { return covered[m.run] }) {
		return nil
	}
	live, err := awaitBeats(ctx, l.space, l.marker.name, markers)
	for _, m := range markers {
		if err == nil && !m.isPlan && covered[m.run] && !live[m.run] {
			err = m.remove(ctx, l.space)
		}
	}
	return err
}

// supersedes reports whether the load, which has succeeded, has done all that another loader was given.
func (l *load) supersedes(ctx context.Context, m seenMarker, record inputRecord) bool {
	_, length, partial := strings.Cut(m.fingerprint, "/")
	given, err := strconv.Atoi(length)
	if err != nil || given < 0 {
		given = pipeFingerprintBytes
	}
	alike := m.fingerprint == fingerprintOf(l.sources, given, (*source).content) ||
		m.fingerprint == fingerprintOf(l.sources, given, (*source).head) // as releases before 0.5 made it
	if m.fingerprint == plannedFingerprint || alike && !partial {
		return true
	}
	// All pipes have one path, and so may the files of two machines. Those must have started alike, as far as they were read.
	alike = alike || m.fingerprint == "" || m.process == ""
	if record.Paths == nil {
		return (m.label == l.input.opened.Load().label || m.label == l.input.firstLabel()) && (alike || !strings.HasPrefix(m.label, pipeName))
	}
	hasLocalFiles := slices.ContainsFunc(record.Paths, func(path []byte) bool { return !storage.InBucket(string(path)) })
	sharesFiles := !hasLocalFiles || record.Host == thisHost() || slices.ContainsFunc(l.sharedPlans(), func(p *plan) bool { return p.Run == m.run })
	return (alike || sharesFiles) && l.covers(ctx, record.Paths, alike)
}

// sharedPlans returns the earlier plans that the load's files start with.
func (l *load) sharedPlans() (plans []*plan) {
	for id := range l.owners {
		if p := l.ledger.plans[id]; p != nil {
			plans = append(plans, p)
		}
	}
	return plans
}

// covers reports whether the load has read some of the files that paths stand for, and all of them that still exist.
func (l *load) covers(ctx context.Context, paths [][]byte, pipesToo bool) (some bool) {
	read := map[string]bool{pipeName: false}
	for _, path := range l.input.paths {
		read[path] = true
	}
	for _, s := range l.sources {
		read[fullPath(s.path)] = s.copy == nil && s.name != pipeName || pipesToo
	}
	lister := load{Options: Options{Options: l.Options.Options}}
	for _, path := range paths {
		files := []string{string(path)}
		if _, known := read[files[0]]; !known {
			var err error
			if files, err = lister.list(ctx, files); err != nil && !errors.Is(err, errNoFile) {
				return false
			}
		}
		for _, file := range files {
			if read[file] {
				some = true
			} else if _, err := storage.Stat(ctx, file); file == pipeName || !errors.Is(err, fs.ErrNotExist) {
				return false
			}
		}
	}
	return some
}

// Abandon stops "wait" from waiting for the interrupted loads of one name and those that never
// learned theirs, and reports whether there were any. They can still be resumed.
func Abandon(ctx context.Context, space bulk.Space, name string) (found bool, err error) {
	markers, err := markersHolding(ctx, space, name)
	if err != nil {
		return false, err
	}
	live, err := liveRuns(ctx, space, name, markers)
	for _, m := range markers {
		if err == nil && (!live.loaders[m.run] && (!m.isPlan || !live.plans[m.run])) {
			found, err = true, m.remove(ctx, space)
		}
	}
	return found, err
}

// running holds the runs of the loaders that live, and the earlier runs whose plans those are completing.
type running struct{ loaders, plans map[string]bool }

func liveRuns(ctx context.Context, space bulk.Space, name string, markers []seenMarker) (live running, err error) {
	live = running{map[string]bool{}, map[string]bool{}}
	isElsewhere := func(m seenMarker) bool {
		_, known := fateOf(m.process)
		return !m.isPlan && !known
	}
	if slices.ContainsFunc(markers, isElsewhere) {
		if live.loaders, err = awaitBeats(ctx, space, name, markers); err != nil {
			return live, err
		}
	}
	for _, m := range markers {
		if ended, known := fateOf(m.process); known && !ended {
			live.loaders[m.run] = true
		}
	}
	for run := range live.loaders {
		record, err := readInput(ctx, space, run)
		if err != nil {
			return live, err
		}
		for _, earlier := range record.Runs {
			live.plans[earlier] = true
		}
	}
	return live, nil
}
