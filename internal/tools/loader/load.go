// Package loader writes the rows of files to a space exactly once, however often the
// load is interrupted and run again.
//
// A load first surveys all its files, which refuses a broken one, and makes their columns agree
// (shape.go). The same pass compares the values of their rows with earlier loads, unless it has guessed their
// types wrongly. The load makes a plan of the rest, whose ID names each batch, and a second pass sends them.
// Batches are cut by size alone, so a second run sends the same bytes under the
// same request IDs, and shards ignore those that they have. Plans are kept in the
// space (history.go), which lets a later load see that a file has grown or was
// edited. From its start to its end a load keeps a marker in the space (marker.go),
// which holds back "wait".
package loader

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/storage"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// Options say what to load and how.
type Options struct {
	tabular.Options
	// As is the first field of every tuple. Without it, the file's first column is,
	// and must hold one string throughout.
	As string
	// Number adds a number as the second field, which counts on from earlier loads of the name.
	Number bool
	// Again loads a file in full even if it was loaded before.
	Again bool
	// FromRow, counted from 1, is the first row of the only file that has not been loaded. It is for rows whose
	// record a recovery may have lost. With 0 the record decides.
	FromRow uint64
	// FileByFile writes each file as soon as it has been checked, so a refusal may leave the load Unfinished.
	FileByFile bool
	// Partitions is needed only if all the files are in the same folders named key=value.
	Partitions Partitions
	// Schedule is that of the new rows. Those of an interrupted load keep the one in its plan.
	Schedule wire.Schedule
	// Progress, if set, starts a stage of so many bytes (-1 if unknown). The bytes are
	// then written to its result as they are read.
	Progress func(stage string, bytes int64) io.WriteCloser
	// Warn, if set, is told what the user should know before the load ends. Any goroutine may call it.
	Warn func(text string)
}

// Result is what a load found in one file, and did with it.
type Result struct {
	Path string
	// Pattern matches the file's tuples. It is nil if there are none.
	Pattern []byte
	// Columns are the names in the header, in the order of the fields.
	Columns []string
	Notes   []string
	// Rows are all now loaded. Earlier of them were loaded by finished loads.
	Rows, Earlier uint64
	// Resumed is set if an interrupted load may have written some of the rest.
	Resumed bool
	// HeldBack is set if the file's last row was left out, though it may be whole.
	HeldBack bool
}

// Unfinished is the error of a load that may have written some of its rows.
type Unfinished struct{ error }

func (u Unfinished) Unwrap() error { return u.error }

type load struct {
	Options
	name  string  // the tuples' first field
	files []*file // after the survey, only those with rows
	shape shape
	// settled is the shape of the files that a load has written before it has checked the rest.
	settled *shape
	// owners has, for each earlier plan that some of its files start with, the names of those. They map to whether such a file is where the plan's was.
	owners map[string]map[string]bool
	// storedRows has the keys of the hashes that it has stored.
	storedRows map[stretch]string
	// given are the user's paths, and sources and results those of all their files. The results fill in as the load goes.
	given   []string
	sources []*source
	results []Result
	input   *input
	spool   *rowSpool
	// run is shared by the plans that the load makes.
	run string

	space  bulk.Space
	marker *runMarker
	// earlier is the ledger as the surveys know it, and never changes.
	ledger, earlier *ledger
	// progress gets the bytes that the present stage reads, from any goroutine.
	progress io.Writer
	// movedIn is the first number above those that moves have brought into the space.
	movedIn uint64
	// recoveries are those before the load began.
	recoveries admin.Recoveries
	// exposure is nil until it is needed.
	exposure *exposure
}

func newLoad(given []string, o Options) *load {
	l := &load{Options: o, given: given, name: o.As, run: rand.Text(), progress: io.Discard}
	l.owners, l.storedRows = map[string]map[string]bool{}, map[stretch]string{}
	l.input, l.spool = newInput(l.run, given), &rowSpool{room: spoolMemory}
	return l
}

// openFiles lists and opens the files, unless it has done so.
func (l *load) openFiles(ctx context.Context) error {
	if l.results != nil {
		return nil
	}
	paths, err := l.list(ctx, l.given)
	if err := cmp.Or(err, l.checkFileByFile()); err != nil {
		return err
	}
	if l.FromRow > 0 && (len(paths) > 1 || l.Again) {
		return errors.New("--from-row takes one file, and does not go with --again")
	}
	l.results, l.sources = make([]Result, len(paths)), make([]*source, len(paths))
	err = askAboutEach(ctx, len(paths), func(i int) (err error) {
		l.sources[i], err = newSource(ctx, paths[i])
		return err
	})
	if err != nil {
		l.sources = slices.DeleteFunc(l.sources, func(s *source) bool { return s == nil })
		return err
	}
	for i, s := range l.sources {
		path := s.path
		if path == "-" {
			path = pipeName
		}
		l.results[i].Path = path
		if l.files = append(l.files, &file{path: path, source: s, result: &l.results[i], isOpened: make(chan struct{})}); i > 0 {
			l.files[i].before = l.files[i-1]
		}
	}
	l.findPartitions()
	l.input.noteOpened(l.sources)
	l.marker.renew(ctx)
	return nil
}

// questionsAtOnce hides the time that a bucket or a network's disk takes to answer.
const questionsAtOnce = 32

// askAboutEach calls ask for several files at once, and returns the error of the first file that has one.
func askAboutEach(ctx context.Context, files int, ask func(i int) error) error {
	outcomes := make([]error, files)
	askers, asking := errgroup.WithContext(ctx)
	askers.SetLimit(questionsAtOnce)
	for i := 0; i < files && asking.Err() == nil; i++ {
		askers.Go(func() error {
			outcomes[i] = ask(i)
			return outcomes[i]
		})
	}
	_ = askers.Wait() // The outcomes have it.
	return cmp.Or(ctx.Err(), cmp.Or(outcomes...))
}

// close frees the copies of pipes.
func (l *load) close() {
	for _, s := range l.sources {
		s.close()
	}
	l.spool.close()
}

// stage starts the display of a stage's progress, and returns the function that ends it.
func (l *load) stage(name string, files []*file) (end func()) {
	if l.Progress == nil {
		return func() {}
	}
	var total int64
	for _, f := range files {
		if total += f.source.size; f.source.pipe != nil {
			total = -1
			break
		}
	}
	bar := l.Progress(name, total)
	l.progress = bar
	return func() { _ = bar.Close() } // only a display
}

// filesAtOnce is how many files are read side by side. That matters for small ones, and for compressed ones, which each have one core to unpack them.
var filesAtOnce = min(runtime.GOMAXPROCS(0), 8)

// surveyEach surveys the files, and passes on those that have rows, in order.
func (l *load) surveyEach(ctx context.Context, named func() error, passed func(*file)) error {
	defer l.stage("checking", l.files)()
	ctx, stop := context.WithCancel(ctx)
	var surveys sync.WaitGroup
	defer surveys.Wait()
	defer stop()
	var outcomes []chan error
	for i, f := range l.files {
		// Until a file has given the name, each has the load to itself.
		for ahead := len(outcomes) > i || l.name != ""; len(outcomes) == i || ahead && len(outcomes) < min(i+filesAtOnce, len(l.files)); {
			next, outcome := l.files[len(outcomes)], make(chan error, 1)
			outcomes = append(outcomes, outcome)
			surveys.Go(func() { outcome <- l.survey(ctx, next, named) })
		}
		if err := <-outcomes[i]; err != nil {
			return f.fault(err)
		}
		if f.guessedHeader != nil && (i == 0 || !slices.Equal(f.guessedHeader, l.files[i-1].guessedHeader)) {
			f.result.Notes = append(f.result.Notes, fmt.Sprintf("took row 1, %.200q, as the header; if it is data, give --no-header",
				strings.Join(f.guessedHeader, ", ")))
		}
		if f.schema.Rows > 0 {
			passed(f)
		}
	}
	return nil
}

// surveyAll surveys the files, leaves out those without rows, and makes the rest agree.
func (l *load) surveyAll(ctx context.Context, named func() error) error {
	var filled []*file
	if err := l.surveyEach(ctx, named, func(f *file) { filled = append(filled, f) }); err != nil {
		return err
	}
	if l.files = filled; len(l.files) == 0 {
		return nil
	}
	return l.agree()
}

// Preview checks files as Load does, and passes their tuples to visit instead of an empty space.
func Preview(ctx context.Context, paths []string, o Options, visit func(encoded []byte) error) ([]Result, error) {
	l := newLoad(paths, o)
	defer l.close()
	if err := l.openFiles(ctx); err != nil {
		return nil, err
	}
	l.ledger, l.earlier = newLedger("", nil), newLedger("", nil)
	if err := l.surveyAll(ctx, func() error { return nil }); err != nil {
		return nil, err
	}
	if _, err := l.decideEach(ctx, 0); err != nil {
		return nil, err
	}
	var encoded []byte
	var number uint64
	for _, f := range l.files {
		f.conform(l.shape, l.name)
		var seen uint64
		err := l.reread(ctx, f, false, func(rows *tabular.Rows) (err error) {
			for i := 0; i < len(rows.ValueHashes) && err == nil; i++ {
				if seen++; seen <= f.result.Earlier {
					continue
				}
				encoded, number = l.appendTuple(encoded[:0], rows.Values(i), number), number+1
				err = visit(encoded)
			}
			return err
		})
		if err != nil {
			return nil, f.fault(err)
		}
	}
	return l.results, nil
}

// Load loads files, folders and patterns, of which "-" is standard input. Unless its
// error is Unfinished, a load that fails has written no row.
func Load(ctx context.Context, space bulk.Space, paths []string, o Options) ([]Result, error) {
	l := newLoad(paths, o)
	defer l.close()
	l.space, l.recoveries = space, space.Session.Recoveries()
	// One file is opened at once, so that even its first marker has its fingerprint.
	if info, err := storage.Stat(ctx, paths[0]); storage.InBucket(paths[0]) && err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if len(paths) == 1 && (paths[0] == "-" || err == nil && !info.IsDir()) {
		if err := l.openFiles(ctx); err != nil {
			return nil, err
		}
	}
	write := l.writeAtOnce
	if o.FileByFile {
		write = l.writeFileByFile
	}
	began, err := write(ctx)
	_, unfinished := errors.AsType[Unfinished](err)
	switch {
	case err == nil && began:
		if err := l.conclude(ctx); err != nil {
			return nil, Unfinished{err}
		}
		return l.results, nil
	case err == nil || l.marker == nil:
	case unfinished || ctx.Err() != nil || !errcode.From(err).Code.Refusal():
		l.marker.leave()
		return nil, Unfinished{err}
	case began:
		l.marker.leave()
		return nil, Unfinished{Refused{err}}
	}
	if err = cmp.Or(err, l.unmark(ctx)); err == nil && l.marker != nil {
		err = l.clearDead(ctx) // an input without rows also completes an interrupted load
	}
	return l.results, err
}

// writeAtOnce writes nothing until all the files have their plans. It reports whether it may have changed anything.
func (l *load) writeAtOnce(ctx context.Context) (began bool, err error) {
	if err := l.prepare(ctx); err != nil || len(l.files) == 0 {
		return false, err
	}
	if err = l.openRuns(ctx); err == nil {
		l.input.isPlanned.Store(true)
		l.marker.renew(ctx)
		err = l.write(ctx)
	}
	if err != nil {
		return true, Unfinished{err}
	}
	return true, nil
}

// mark gives a load that knows its name its marker, in place of one for a guessed name, and reads the earlier plans.
func (l *load) mark(ctx context.Context) error {
	marker, err := startMarker(ctx, l.space, l.name, l.input)
	if err != nil {
		return err
	}
	guessed := l.marker
	l.marker, l.ledger, l.earlier = marker, newLedger(l.name, nil), newLedger(l.name, nil)
	return cmp.Or(guessed.stop(ctx), l.earlier.read(ctx, l.space))
}

// unmark removes the load's marker, if it has one, and the record of its input, even if ctx has ended.
func (l *load) unmark(ctx context.Context) error {
	if err := l.marker.stop(ctx); err != nil || l.marker == nil {
		return err
	}
	last, cancel := pace.Outlive(ctx, lastCallWait)
	defer cancel()
	return forgetInput(last, l.space, l.run)
}

// prepare checks the files, and records the plans for those that have rows.
func (l *load) prepare(ctx context.Context) error {
	endGuessing, err := l.markEarly(ctx)
	if err != nil {
		return err
	}
	mark := func() (err error) {
		if l.name == "" || l.ledger != nil {
			return nil
		}
		l.marker = endGuessing()
		return l.mark(ctx)
	}
	if err = mark(); err == nil {
		err = l.openFiles(ctx)
	}
	if err == nil {
		err = l.surveyAll(ctx, mark)
	}
	if l.ledger == nil {
		l.marker = endGuessing()
	}
	if err != nil || len(l.files) == 0 {
		return err
	}
	return l.plan(ctx)
}

// racePause lets the plan of a concurrent load arrive.
const racePause = 20 * time.Millisecond

// plan decides what each file has left to write, and records that. It starts over if a concurrent
// load or move has recorded its own in the meantime, so every plan knows all that precede it.
func (l *load) plan(ctx context.Context) error {
	if _, err := l.noteMovedIn(ctx); err != nil {
		return err
	}
	turns := -1
	for deadline := (time.Time{}); ; {
		if err := l.ledger.read(ctx, l.space); err != nil {
			return err
		}
		plans := l.ledger.turns
		fresh, err := l.decide(ctx)
		if err != nil {
			return err
		}
		// Comparing the files can take minutes, in which a move may have arrived.
		if rose, err := l.noteMovedIn(ctx); err != nil {
			return err
		} else if rose {
			turns = -1
			continue
		}
		if plans+l.ledger.moves > turns {
			turns, deadline = plans+l.ledger.moves, time.Now().Add(l.space.MaxWait)
		}
		if err := l.rememberRows(ctx, fresh); err != nil {
			return err
		}
		err = l.ledger.record(ctx, l.space, fresh...)
		if !errors.Is(err, &errcode.Error{Code: errcode.IDMismatch}) || time.Now().After(deadline) {
			return err
		}
		if !pace.Sleep(ctx, racePause) {
			return ctx.Err()
		}
	}
}

// decide returns the plans that the load adds to the ledger.
func (l *load) decide(ctx context.Context) (fresh []*plan, err error) {
	if err := l.follow(l.precedents()); err != nil {
		return nil, err
	}
	next, err := l.firstFreeNumber(ctx)
	if err != nil {
		return nil, err
	}
	if fresh, err = l.decideEach(ctx, next); err == nil {
		err = l.checkLostRecord(ctx, fresh)
	}
	return fresh, err
}

// decideEach is decide for a load that has its shape, and numbers its rows from next.
func (l *load) decideEach(ctx context.Context, next uint64) (fresh []*plan, err error) {
	if err := l.checkCodes(); err != nil {
		return nil, err
	}
	defer l.stage("comparing", l.files)()
	err = askAboutEach(ctx, len(l.files), func(i int) error {
		l.files[i].source.wasTouched = l.files[i].source.isTouched(ctx)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := l.findOwners(ctx); err != nil {
		return nil, err
	}
	taken := map[string]bool{}
	var planned []*file
	for _, f := range l.files {
		if err = l.compare(ctx, f); err == nil {
			f.past.owners = l.owners
			f.parts, err = f.past.decide(l.Options, l.run, next)
		}
		if err == nil {
			err = l.addLostParts(ctx, f)
		}
		if err != nil {
			return nil, f.fault(err)
		}
		// A file that is given twice, or has a twin, is written once.
		f.parts = slices.DeleteFunc(f.parts, func(p *plan) bool { return taken[p.ID] })
		for _, p := range f.parts {
			taken[p.ID] = true
		}
		f.result.Earlier = f.result.Rows
		if len(f.parts) == 0 {
			continue
		}
		f.result.Earlier, f.result.Resumed = f.parts[0].From, f.parts[0].Run != l.run && l.ledger.plans[f.parts[0].ID] != nil
		if p := f.parts[len(f.parts)-1]; l.ledger.plans[p.ID] == nil {
			if err := l.checkMarks(f.schema.Marks); err != nil {
				return nil, f.fault(err)
			}
			p.Run, p.Shape, p.Marks, p.Recovery = l.run, new(l.shape), f.schema.Marks, l.recoveries.Last()
			l.ledger.add(p)
			fresh, planned, next = append(fresh, p), append(planned, f), max(next, p.Offset+p.Rows)
		}
	}
	return fresh, l.checkOverlaps(ctx, planned)
}

// findOwners notes which files start with which earlier plans.
func (l *load) findOwners(ctx context.Context) error {
	if len(l.ledger.stored) == 0 {
		return nil
	}
	for _, f := range l.files {
		if err := l.compare(ctx, f); err != nil {
			return f.fault(err)
		}
		for id := range f.past.starts {
			if l.owners[id] == nil {
				l.owners[id] = map[string]bool{}
			}
			p := l.ledger.plans[id]
			l.owners[id][f.baseName()] = l.owners[id][f.baseName()] || p != nil && p.mayBeFrom(f.past.folder)
		}
	}
	return nil
}

// noteOtherSchedules says where rows do not get the priority and delay that this load was given.
func (l *load) noteOtherSchedules() {
	for _, f := range l.files {
		plans := f.parts
		if len(plans) == 0 && l.Schedule != (wire.Schedule{}) {
			plans = f.past.prefixes()
		}
		if i := slices.IndexFunc(plans, func(p *plan) bool { return p.schedule() != l.Schedule }); i >= 0 {
			f.result.Notes = append(f.result.Notes, fmt.Sprintf(
				"the rows of its earlier load keep that load's priority of %d and delay of %v; 'shardline move' changes priorities",
				plans[i].Priority, time.Duration(plans[i].DelayMillis)*time.Millisecond))
		}
	}
}

// precedents returns the earlier plans whose shape the load should follow, its own files' first.
func (l *load) precedents() []*plan {
	var same, own, others []*plan
	files, digests := map[string]bool{}, map[uint64]bool{}
	for _, f := range l.files {
		files[f.baseName()], digests[f.textDigest] = true, true
	}
	replaced := l.ledger.replaced(false)
	for _, p := range l.ledger.sorted {
		switch {
		case digests[p.Digest]:
			same = append(same, p)
		case files[p.File]:
			own = append(own, p)
		default:
			others = append(others, p)
		}
	}
	slices.Reverse(same)
	slices.Reverse(own)
	isVoid := func(p *plan) bool { return replaced[p.ID] }
	// A plan of release 0.1, or of a file without a header, would accept any columns in any order.
	// So it counts only if no plan has named the columns of its bag, or if the load has no names either.
	hasNames := func(p *plan) bool { return p.Shape != nil && p.Shape.hasNames() }
	named := map[string]bool{}
	for _, p := range l.ledger.sorted {
		if hasNames(p) && !isVoid(p) {
			named[string(p.Pattern)] = l.shape.hasNames()
		}
	}
	isOverruled := func(p *plan) bool { return !hasNames(p) && named[string(p.Pattern)] }
	own = slices.DeleteFunc(own, func(p *plan) bool { return p.Shape != nil && isOverruled(p) })
	return slices.DeleteFunc(slices.Concat(same, own, slices.DeleteFunc(others, isOverruled)), isVoid)
}

// openRuns completes the results, and sets the markers of the plans that are left to write.
func (l *load) openRuns(ctx context.Context) error {
	l.noteOtherSchedules()
	for _, f := range l.files {
		f.conform(l.shape, l.name)
		for _, part := range f.parts {
			for _, cut := range f.past.cutBefore(part) {
				f.result.Notes = append(f.result.Notes, fmt.Sprintf("an earlier load stored a last row that had no line end and has changed since; "+
					"if it was cut short, cancel the job of %s", cut.Unended.Text))
			}
			if err := l.input.recordRun(ctx, l.space, part.run()); err != nil {
				return err
			}
			if err := l.ledger.open(ctx, l.space, part.run(), l.input.opened.Load().label); err != nil {
				return err
			}
		}
	}
	return nil
}

// conclude removes the markers. Those of the runs go last, since they are what tells an interrupted Again from a finished one.
func (l *load) conclude(ctx context.Context) error {
	if err := l.unmark(ctx); err != nil {
		return err
	}
	met := map[string]bool{}
	for _, f := range l.files {
		for _, p := range slices.Concat(f.parts, f.past.prefixes(), f.past.versions()) {
			met[p.run()] = true
		}
	}
	if err := l.clearDead(ctx); err != nil {
		return err
	}
	return l.ledger.closeSettled(ctx, l.space, met)
}
