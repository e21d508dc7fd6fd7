package loader

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
	"github.com/shardline/shardline/internal/tools/tabular"
)

func TestMain(m *testing.M) {
	staleAfter = 0 // no test here looks at the marker of a running load
	m.Run()
}

// lab loads files under a name of its own.
type lab struct {
	*testing.T
	space     bulk.Space
	name, dir string
}

func startSpace(t *testing.T) bulk.Space {
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 4})
	return dialSpace(t, session.Config{Addrs: cluster.Addrs()})
}

func dialSpace(t *testing.T, config session.Config) bulk.Space {
	s, err := session.Dial(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.Close() })
	id, err := s.SpaceID(t.Context(), "default")
	require.NoError(t, err)
	return bulk.Space{Session: s, ID: id, MaxWait: time.Minute}
}

func newLab(t *testing.T, space bulk.Space) lab { return lab{t, space, t.Name(), t.TempDir()} }

func (l lab) save(file, content string) string {
	path := filepath.Join(l.dir, file)
	require.NoError(l, os.WriteFile(path+".new", []byte(content), 0o600))
	require.NoError(l, os.Rename(path+".new", path))
	return path
}

// stageEnd is a load's progress bar, which calls a function when its stage ends.
type stageEnd func()

func (stageEnd) Write(p []byte) (int, error) { return len(p), nil }
func (f stageEnd) Close() error              { f(); return nil }

// after returns the options that call do once, when a stage has ended.
func after(stage string, do func()) Options {
	return Options{Progress: func(started string, _ int64) io.WriteCloser {
		return stageEnd(func() {
			if started == stage {
				stage = ""
				do()
			}
		})
	}}
}

func (l lab) load(ctx context.Context, path string, o Options) (Result, error) {
	o.As, o.Number = l.name, true
	results, err := Load(ctx, l.space, []string{path}, o)
	if err != nil {
		return Result{}, err
	}
	return results[0], nil
}

func (l lab) mustLoad(path string, o Options) Result {
	l.Helper()
	result, err := l.load(l.Context(), path, o)
	require.NoError(l, err)
	return result
}

// jobs returns the numbers of each molecule's jobs, and checks that no number stands for two molecules.
func (l lab) jobs(kinds ...any) map[string][]uint64 {
	pattern, err := tuple.Append(nil, append([]any{l.name, tuple.Int, tuple.String}, kinds...)...)
	require.NoError(l, err)
	jobs, meanings := map[string][]uint64{}, map[uint64]string{}
	for page, err := range l.space.Scan(l.Context(), wire.Waiting, pattern) {
		require.NoError(l, err)
		for batch := page.Tuples; len(batch) > 0; {
			var fields []tuple.Field
			fields, batch, err = tuple.Read(batch, nil)
			require.NoError(l, err)
			number, molecule := fields[1].Bits, string(fields[2].Data)
			require.Contains(l, []string{"", molecule}, meanings[number], "the number %d", number)
			jobs[molecule], meanings[number] = append(jobs[molecule], number), molecule
		}
	}
	return jobs
}

func (l lab) pending() bool {
	pending, err := ListPending(l.Context(), l.space)
	require.NoError(l, err)
	return slices.ContainsFunc(pending, func(p Pending) bool { return p.As == l.name })
}

// spell writes molecules as one of the programs that save a table would.
func spell(molecules []int, style int) string {
	header, format := "name,dose,active\n", "mol%d,0.50,true\n"
	switch style {
	case 1:
		header, format = "Name,Dose,Active\r\n", "mol%d,0.5,True\r\n"
	case 2:
		header, format = "\ufeffactive;dose;name\n", "TRUE;0,5;mol%d\n"
	}
	var text strings.Builder
	for _, molecule := range molecules {
		fmt.Fprintf(&text, format, molecule)
	}
	return header + text.String()
}

// A library is saved in other ways, renamed, grown, edited and replaced, and its loads are
// interrupted and overlap. No row becomes a job twice, and a load that succeeds has left out none.
func TestEachRowOfALibraryBecomesOneJob(t *testing.T) {
	space := startSpace(t)
	for seed := range uint64(25) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l, random := newLab(t, space), rand.New(rand.NewPCG(seed, 1))
			made, file, story := 0, "library.csv", []string{}
			grown := func(molecules []int, by int) []int {
				for molecules = slices.Clone(molecules); by > 0; by, made = by-1, made+1 {
					molecules = append(molecules, made)
				}
				return molecules
			}
			saved := func(molecules []int) string {
				text := spell(molecules, random.IntN(3))
				if random.IntN(2) == 0 {
					text = strings.TrimRight(text, "\r\n")
				}
				return l.save(file, text)
			}
			library := grown(nil, 60)
			l.mustLoad(l.save(file, spell(library, 0)), Options{})
			for range 12 {
				if random.IntN(3) == 0 {
					file = fmt.Sprintf("library%d.csv", random.IntN(3))
				}
				step, stage := random.IntN(9), []string{"checking", "comparing"}[random.IntN(2)]
				story = append(story, fmt.Sprint(file, " step ", step, " after ", stage))
				switch step {
				case 0:
					library = grown(library, 1+random.IntN(30))
				case 1:
					library = grown(nil, 60)
				case 2:
					l.mustLoad(saved(library), Options{}) // under a name that is new, it would be another file
					edited := slices.Delete(slices.Clone(library), 1, 2)
					_, err := l.load(t.Context(), saved(edited), Options{})
					require.ErrorContains(t, err, "would be loaded twice", story)
				case 3: // interrupted, with its plan recorded
					library = grown(library, 5)
					ctx, stop := context.WithCancel(t.Context())
					o := Options{Progress: func(stage string, _ int64) io.WriteCloser {
						if stage == "loading" {
							stop()
						}
						return stageEnd(func() {})
					}}
					_, _ = l.load(ctx, saved(library), o) // so small a file may still win the race
					stop()
					library = grown(library, random.IntN(2))
				case 4: // overtaken by the load of a longer version
					library = grown(library, 5)
					_, _ = l.load(t.Context(), saved(library), after(stage, func() {
						library = grown(library, 5)
						l.mustLoad(saved(library), Options{})
					}))
				case 5: // overtaken by the load of a shorter version, in another folder
					shorter := grown(library, 5)
					library = grown(shorter, 5)
					l.mustLoad(saved(library), after(stage, func() {
						l.mustLoad(lab{T: t, dir: t.TempDir()}.save(file, spell(shorter, 0)), Options{})
					}))
				case 6: // replaced while it is read
					_, err := l.load(t.Context(), saved(grown(nil, 60)), after(stage, func() {
						library = grown(nil, 60)
						saved(library)
					}))
					require.Error(t, err, story)
				case 7: // a row is put in before the last, which has no line end
					library = grown(library, 1+random.IntN(2))
					l.mustLoad(l.save(file, strings.TrimSpace(spell(library, 2))), Options{})
					last := library[len(library)-1]
					inserted := []int{1_000_000 + last, last * 1_000_000}[random.IntN(2)] // the second starts as the last row does
					_, err := l.load(t.Context(), l.save(file, spell(slices.Insert(slices.Clone(library), len(library)-1, inserted), 2)), Options{})
					require.ErrorContains(t, err, "would be loaded twice", story)
				case 8: // loaded while a writer that cannot be seen is in the middle of a row
					library = grown(library, random.IntN(2))
					cut := 1000 + made
					l.mustLoad(l.save(file, strings.TrimSpace(spell(append(slices.Clone(library), cut), 2))), Options{})
					library, made = append(library, cut*100), made+1
					notes := l.mustLoad(l.save(file, spell(library, 2)), Options{}).Notes
					require.Contains(t, strings.Join(notes, ""), fmt.Sprintf(`cancel the job of ("mol%d"`, cut), story)
				}
				l.mustLoad(saved(library), Options{})
				jobs := l.jobs(tuple.Float, tuple.Bool)
				for molecule, numbers := range jobs {
					require.Len(t, numbers, 1, "%s, after %q", molecule, story)
				}
				for _, molecule := range library {
					require.Contains(t, jobs, fmt.Sprint("mol", molecule), story)
				}
			}
		})
	}
}

func TestLoads(t *testing.T) {
	space := startSpace(t)
	for name, test := range map[string]func(lab){
		"again": againGivesNewNumbers, "moved jobs": numbersFollowOtherJobs, "swapped headers": swappedHeaders, "release": plansOfTheRelease,
		"open file": fileThatIsBeingWritten, "cut row": rowThatWasCutShort, "lone rows": loneRowsWithoutAnEnd,
		"stopped": stoppedWhileChecking, "picked rows": pickedRows,
		"types": typesExcuseOnlyThemselves, "respelled": respelledFileOfTheRelease, "redirected": redirectedFileThatIsBeingWritten,
		"other reading": laterRowsChangeTheReading, "no rows": rerunWithoutRows, "late move": numbersFollowAMoveDuringTheLoad,
		"renamed": renamedFileOfTheRelease, "partitions": equalFilesOfTwoPartitions,
	} {
		t.Run(name, func(t *testing.T) { test(newLab(t, space)) })
	}
}

func againGivesNewNumbers(l lab) {
	l.mustLoad(l.save("a.csv", "name\nmol0\nmol1\nmol2\n"), header())
	again := header()
	again.Again = true
	l.mustLoad(l.save("a.csv", "name\nmol1\nmol2\n"), again)
	l.mustLoad(l.save("a.csv", "name\nmol1\nmol2\n"), again)
	require.Equal(l, map[string][]uint64{"mol0": {0}, "mol1": {1, 3, 3}, "mol2": {2, 4, 4}}, l.jobs())
}

func header() Options { return Options{Options: tabular.Options{Header: new(true)}} }

func numbersFollowOtherJobs(l lab) {
	moved, err := tuple.Append(nil, l.name, 1000, "moved")
	require.NoError(l, err)
	_, err = l.space.Call(l.Context(), wire.Request{Op: wire.OpOut, Tuples: moved})
	require.NoError(l, err)
	l.mustLoad(l.save("a.csv", "name\nmol0\n"), header())
	require.Equal(l, map[string][]uint64{"moved": {1000}, "mol0": {1001}}, l.jobs())
}

func numbersFollowAMoveDuringTheLoad(l lab) {
	o := after("comparing", func() {
		require.NoError(l, putNamedNote(l.Context(), l.space, session.TurnID(l.name, 0), planTag, session.MovedIn+l.name, `{"rows":10,"shape":{"numbered":true}}`))
	})
	o.Header = new(true)
	l.mustLoad(l.save("a.csv", "name\nmol0\n"), o)
	require.Equal(l, map[string][]uint64{"mol0": {10}}, l.jobs())
}

// The load has read the space's records before the move stores its own.
func TestAPlanAndAMoveTakeTurns(t *testing.T) {
	t.Parallel()
	target := newLab(t, startSpace(t))
	var made admin.Space
	require.NoError(t, target.space.Session.Admin(t.Context(), admin.CreateSpace, admin.Space{Name: "staging"}, &made))
	staging := target
	staging.space.ID = made.ID
	staging.mustLoad(staging.save("a.csv", "name\nmol0\n"), header())

	stale := newLedger(target.name, nil)
	require.NoError(t, stale.read(t.Context(), target.space))
	pattern, err := tuple.Append(nil, target.name, tuple.Int, tuple.String)
	require.NoError(t, err)
	_, err = target.space.Session.Move(t.Context(), wire.Request{Space: made.ID, ToSpace: target.space.ID, Pattern: pattern}, func() {})
	require.NoError(t, err)
	late := &plan{ID: "late", Rows: 1}
	stale.add(late)
	require.ErrorIs(t, stale.record(t.Context(), target.space, late), &errcode.Error{Code: errcode.IDMismatch})

	target.mustLoad(target.save("b.csv", "name\nmol1\n"), header())
	require.Equal(t, map[string][]uint64{"mol0": {0}, "mol1": {1}}, target.jobs())
}

func swappedHeaders(l lab) {
	l.mustLoad(l.save("a.csv", "from,to\nx,y\n"), header())
	l.mustLoad(l.save("b.csv", "to,from\nx,y\n"), header())
	require.Equal(l, map[string][]uint64{"x": {0}, "y": {1}}, l.jobs(tuple.String))
}

func typesExcuseOnlyThemselves(l lab) {
	typed := header()
	typed.Types = []tuple.Kind{tuple.String, tuple.Any, tuple.Float}
	l.mustLoad(l.save("a.csv", "name,rings,mw\nCCO,0,46\n"), typed)
	_, err := l.load(l.Context(), l.save("a.csv", "name,rings,mw\nCCO,0,46\nCO,0.5,32\n"), typed)
	require.ErrorContains(l, err, "make them agree")
	_, err = l.load(l.Context(), l.save("b.csv", "name,rings,logp\nCN,0,1.5\n"), typed)
	require.ErrorContains(l, err, "has the columns")
	_, err = l.load(l.Context(), l.save("c.csv", "mw,rings,name\n31,0,1002\n"), typed) // the same bag, with other meanings
	require.ErrorContains(l, err, "make them agree")
	typed.Types = []tuple.Kind{tuple.Float, tuple.Any, tuple.String}
	_, err = l.load(l.Context(), l.save("a.csv", "mw,rings,name\n46,0,CCO\n32,0.5,CO\n"), typed)
	require.ErrorContains(l, err, "make them agree")
}

// A few rows of a library are a library of their own, whichever is loaded first.
func pickedRows(l lab) {
	all := make([]int, 400)
	for i := range all {
		all[i] = i
	}
	for _, molecules := range [][]int{all[100:140], all, all[200:240]} {
		require.Zero(l, l.mustLoad(l.save(fmt.Sprint(molecules[0], ".csv"), spell(molecules, 0)), Options{}).Earlier)
	}
}

// releasedPlan is what release 0.2 recorded for library.csv with mol0 and mol1.
const releasedPlan = `{"id":"04ca784a6d71e11d1cac02ae","file":"library.csv","pattern":"laNqb2KRAZEDkQKRBQ==","rows":2,"digest":7789977408520379073,"firs` +
	`t":7529737251925040482,"sample":[1479148790961437073,7529737251925040482],"done":true,"run":"4NDXLBNYCLWAW6OKSZK5VQRZQZ","shape":{` +
	`"numbered":true,"fields":[{"name":"name","kind":3},{"name":"dose","kind":2},{"name":"active","kind":5}]}}`

func plansOfTheRelease(l lab) {
	l.name = "job"
	require.NoError(l, putNote(l.Context(), l.space, planTag, l.name, releasedPlan))
	require.EqualValues(l, 2, l.mustLoad(l.save("library.csv", spell([]int{0, 1}, 0)), Options{}).Earlier)
	l.mustLoad(l.save("library.csv", spell([]int{0, 1, 2}, 2)), Options{})
	require.Equal(l, map[string][]uint64{"mol2": {2}}, l.jobs(tuple.Float, tuple.Bool))
}

func fileThatIsBeingWritten(l lab) {
	if _, err := os.Stat("/proc/self/fd"); err != nil {
		l.Skip("only Linux shows who has a file open")
	}
	path := l.save("a.csv", "name\nCCO\nCN")
	writer, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(l, err)
	require.True(l, l.mustLoad(path, header()).HeldBack)
	_, err = writer.WriteString("C\nCO")
	require.NoError(l, err)
	require.NoError(l, writer.Close())
	require.False(l, l.mustLoad(path, header()).HeldBack)
	require.Equal(l, map[string][]uint64{"CCO": {0}, "CNC": {1}, "CO": {2}}, l.jobs())
}

// A writer on another machine cannot be seen.
func rowThatWasCutShort(l lab) {
	l.mustLoad(l.save("a.csv", "name\nCCO\nCN"), header())
	result := l.mustLoad(l.save("a.csv", "name\nCCO\nCNC\nCO\n"), header())
	require.Contains(l, strings.Join(result.Notes, ""), `cancel the job of ("CN")`)
	l.mustLoad(l.save("a.csv", "name\nCCO\nCNC\nCO\nCS\n"), header())
	require.Equal(l, map[string][]uint64{"CCO": {0}, "CN": {1}, "CNC": {2}, "CO": {3}, "CS": {4}}, l.jobs())
}

func loneRowsWithoutAnEnd(l lab) {
	plain := Options{Options: tabular.Options{Header: new(false)}}
	l.mustLoad(l.save("a.csv", "CCO"), plain)
	l.mustLoad(l.save("a.csv", "CCOC"), plain)
	require.Empty(l, l.mustLoad(l.save("a.csv", "CN\nCS\n"), plain).Notes)
	require.Len(l, l.jobs(), 4)
}

func stoppedWhileChecking(l lab) {
	ctx, stop := context.WithCancel(l.Context())
	defer stop()
	path := l.save("a.csv", spell([]int{0}, 0))
	_, err := l.load(ctx, path, after("checking", stop))
	require.ErrorAs(l, err, &Unfinished{})
	require.True(l, l.pending())
	l.mustLoad(path, Options{})
	require.False(l, l.pending())
}

func respelledFileOfTheRelease(l lab) {
	var old plan
	require.NoError(l, json.Unmarshal([]byte(releasedPlan), &old))
	old.Pattern = old.Shape.pattern(l.name)
	require.NoError(l, newLedger(l.name, nil).record(l.Context(), l.space, &old))
	for _, molecules := range [][]int{{0, 1}, {0, 1, 2}} {
		_, err := l.load(l.Context(), l.save("library.csv", spell(molecules, 1)), Options{})
		require.ErrorContains(l, err, "in another spelling")
	}
	l.mustLoad(l.save("library.csv", spell([]int{5, 6}, 1)), Options{Again: true})
	l.mustLoad(l.save("library.csv", spell([]int{5, 6, 7, 8}, 1)), Options{})
	require.Len(l, l.jobs(tuple.Float, tuple.Bool), 4)
}

func renamedFileOfTheRelease(l lab) {
	var old plan
	require.NoError(l, json.Unmarshal([]byte(releasedPlan), &old))
	old.Pattern = old.Shape.pattern(l.name)
	require.NoError(l, newLedger(l.name, nil).record(l.Context(), l.space, &old))
	for _, style := range []int{1, 2} {
		_, err := l.load(l.Context(), l.save("library (1).csv", spell([]int{0, 1, 2}, style)), Options{})
		require.ErrorContains(l, err, "in another spelling")
	}
	next := l.save("next.csv", spell([]int{5, 6}, 1))
	_, err := l.load(l.Context(), next, Options{})
	require.ErrorContains(l, err, "a release before 0.3 loaded library.csv,", "hashes of text cannot show that these are other values")
	l.mustLoad(l.save("shorter.csv", spell([]int{7}, 1)), Options{})
	l.mustLoad(l.save("library.csv", spell([]int{0, 1}, 0)), Options{})
	l.mustLoad(next, Options{})
	require.EqualValues(l, 2, l.mustLoad(l.save("library (1).csv", spell([]int{0, 1, 2}, 1)), Options{}).Earlier)
	l.mustLoad(l.save("picked.csv", spell([]int{0, 9}, 1)), Options{})
	require.Len(l, l.jobs(tuple.Float, tuple.Bool), 6)
}

func redirectedFileThatIsBeingWritten(l lab) {
	if _, err := os.Stat("/proc/self/fd"); err != nil {
		l.Skip("only Linux shows who has a file open")
	}
	file, err := os.OpenFile(l.save("a.csv", "name\nCCO\nCN"), os.O_RDWR, 0)
	require.NoError(l, err)
	require.True(l, l.mustLoad(fmt.Sprint("/dev/fd/", file.Fd()), header()).HeldBack)
	require.NoError(l, file.Close())
}

func laterRowsChangeTheReading(l lab) {
	const rows = "name;mass\nmol0;1.234\nmol1;2.345\n"
	typed := header()
	typed.Types = []tuple.Kind{tuple.String, tuple.Float}
	l.mustLoad(l.save("a.csv", rows), typed)
	_, err := l.load(l.Context(), l.save("a.csv", rows+"mol2;1.234,5\n"), typed)
	require.ErrorContains(l, err, "would be loaded twice")
}

func rerunWithoutRows(l lab) {
	path := l.save("a.csv", "name\n")
	require.NoError(l, putNote(l.Context(), l.space, markerTag, l.name, "run N@elsewhere.1:0 "+path))
	l.mustLoad(path, header())
	require.False(l, l.pending())
}
