package restart

import (
	"archive/tar"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/worker/savefile"
)

// run plays a program, and makes the looks itself.
type run struct {
	*testing.T
	*File
	taken   []string
	refusal error
	// midCopy, unless it is nil, is called once after a copy has begun.
	midCopy func()
}

func newRun(t *testing.T, names ...string) *run {
	watcher, err := NewWatcher()
	require.NoError(t, err)
	t.Cleanup(watcher.Close)
	r := &run{T: t}
	r.File, err = watcher.Follow(t.TempDir(), append([]string{"state"}, names...), func(version io.Reader, _ bool) error {
		first := make([]byte, 1)
		n, _ := version.Read(first)
		if do := r.midCopy; do != nil {
			r.midCopy = nil
			do()
		}
		rest, err := io.ReadAll(version)
		if err == nil {
			r.taken = append(r.taken, string(first[:n])+string(rest))
		}
		return err
	}, func(err error) { r.refusal = err })
	require.NoError(t, err)
	return r
}

func (r *run) begin(name string, flag int, text string) *os.File {
	file, err := os.OpenFile(filepath.Join(r.folder, name), os.O_WRONLY|os.O_CREATE|flag, 0o600)
	require.NoError(r, err)
	_, _ = file.WriteString(text)
	return file
}

func (r *run) write(text string) { require.NoError(r, r.begin("state", os.O_TRUNC, text).Close()) }

func (r *run) rename() { require.NoError(r, os.Rename(r.folder+"/new", r.path())) }

func (r *run) replace(text string) {
	require.NoError(r, r.begin("new", os.O_TRUNC, text).Close())
	r.rename()
}

func (r *run) looks(count int, isUndisturbed bool) {
	for range count {
		r.lookWhileRunning(func() bool { return isUndisturbed })
	}
}

func (r *run) rests() { r.looks(restLooks+2, true) }

func (r *run) hasTaken(want ...string) {
	r.Helper()
	require.Equal(r, want, r.taken)
}

func TestARenamedFileIsTakenAtOnceAndOnlyOnce(t *testing.T) {
	r := newRun(t)
	r.replace("1")
	r.looks(1, false)
	r.rests()
	r.AroundSignal(func() {})
	r.replace("2")
	r.LookLast(false)
	r.hasTaken("1", "2")
}

func TestAFileThatIsRenamedBeforeItIsClosedCountsAsWrittenInPlace(t *testing.T) {
	r := newRun(t)
	file := r.begin("new", 0, "half")
	r.rename()
	r.rests()
	require.NoError(t, file.Close()) // as its writer's death would
	r.LookLast(false)
	r.hasTaken()
}

func TestAWriteInPlaceIsTakenOnceItHasRested(t *testing.T) {
	r := newRun(t)
	file := r.begin("state", 0, "a")
	r.rests()
	require.NoError(t, file.Close())
	r.looks(restLooks, true)
	require.NoError(t, r.begin("state", os.O_APPEND, "b").Close())
	r.looks(restLooks, true)
	r.hasTaken()
	r.looks(1, true)
	r.hasTaken("ab")
}

func TestAWriteInPlaceNeedsAProgramThatOutlivesIt(t *testing.T) {
	r := newRun(t)
	r.write("half")
	r.looks(3*restLooks, false)
	r.LookLast(false)
	r.hasTaken()
}

func TestAWriteThatASignalMayHaveCutShortIsNeverTaken(t *testing.T) {
	r := newRun(t)
	r.write("first of two parts")
	r.AroundSignal(func() {})
	r.rests()
	r.LookLast(true)
	file := r.begin("state", os.O_TRUNC, "half")
	r.AroundSignal(func() {})
	require.NoError(t, file.Close())
	r.rests()
	r.LookLast(true)
	r.write("")
	r.LookLast(true)
	r.hasTaken()
	r.write("written by the handler")
	r.LookLast(true)
	r.hasTaken("written by the handler")
}

func TestAWriteDuringACopySpoilsItAndARenameDoesNot(t *testing.T) {
	r := newRun(t)
	r.replace("11")
	r.midCopy = func() { r.replace("22") }
	r.looks(1, true)
	r.midCopy = func() { r.write("33") }
	r.looks(1, true)
	r.hasTaken("11")
	r.rests()
	r.hasTaken("11", "33")
	require.NoError(t, r.refusal)
}

func TestAFileThatNeverRestsIsReported(t *testing.T) {
	r := newRun(t)
	for range restlessLooks {
		r.write("again")
		r.looks(1, true)
	}
	require.ErrorIs(t, r.refusal, errRestless)
}

func TestOutputsAreTakenWhileTheyGrow(t *testing.T) {
	r := newRun(t, "out/log", "missing")
	log := r.begin("out/log", 0, "frame 1")
	defer log.Close()
	r.replace("1")
	r.looks(1, true)
	require.Len(t, r.taken, 1)
	back, err := savefile.Unpack(strings.NewReader(r.taken[0]), "", t.TempDir())
	require.NoError(t, err)
	require.FileExists(t, back+"/state")
	content, _ := os.ReadFile(back + "/out/log")
	require.Equal(t, "frame 1", string(content))
}

func TestARenameDoesNotVouchForLaterWritesUnderAnotherName(t *testing.T) {
	for _, link := range []func(from, to string) error{os.Link, os.Symlink} {
		r := newRun(t)
		require.NoError(t, r.begin("real", 0, "whole").Close())
		require.NoError(t, link(r.folder+"/real", r.folder+"/new"))
		r.rename()
		r.looks(1, true)
		require.NoError(t, r.begin("real", os.O_TRUNC, "ha").Close())
		r.LookLast(false)
		r.hasTaken("whole")
	}
}

func TestALinkDoesNotVouchForAFileThatIsWrittenAfterIt(t *testing.T) {
	r := newRun(t)
	require.NoError(t, os.Symlink("real", r.folder+"/new"))
	r.rename()
	require.NoError(t, r.begin("real", 0, "ha").Close())
	require.NoError(t, os.Chtimes(r.folder+"/real", time.Time{}, time.Now().Add(time.Second))) // The file's clock is coarse.
	r.LookLast(false)
	r.hasTaken()
}

func TestTheFilesFolderMayBeMadeAgain(t *testing.T) {
	r := newRun(t)
	require.NoError(t, os.Remove(r.folder))
	r.looks(1, true)
	require.NoError(t, os.Mkdir(r.folder, 0o700))
	r.write("1")
	r.rests()
	r.replace("2")
	r.looks(1, true)
	r.hasTaken("1", "2")
}

func TestAWriteInPlaceThatMayHaveMetAFullDiskIsNeverTaken(t *testing.T) {
	r := newRun(t)
	r.isDiskFull = func(string) bool { return true }
	r.write("ha")
	r.looks(1, true)
	require.ErrorIs(t, r.refusal, errDiskFull)
	r.isDiskFull = isDiskFull
	r.rests()
	r.LookLast(true)
	r.write("whole")
	r.rests()
	r.hasTaken("whole")
}

func TestAnEmptyVersionIsNeverTaken(t *testing.T) {
	r := newRun(t)
	r.replace("1")
	r.looks(1, true)
	r.replace("")
	r.rests()
	r.LookLast(true)
	r.hasTaken("1")
}

// entriesOf returns the text of each entry in a folder's state, none of which may come twice.
func entriesOf(t *testing.T, state string) map[string]string {
	entries := map[string]string{}
	for archive := tar.NewReader(strings.NewReader(state)); ; {
		header, err := archive.Next()
		if err == io.EOF {
			return entries
		}
		require.NoError(t, err)
		_, name, _ := strings.Cut(header.Name, "/")
		require.NotContains(t, entries, name)
		text, _ := io.ReadAll(archive)
		entries[name] = string(text)
	}
}

func TestAFileInASavedFolderIsTakenOnce(t *testing.T) {
	r := newRun(t, "out/log", "out", "state")
	require.NoError(t, r.begin("out/log", 0, "frames").Close())
	r.replace("1")
	r.looks(1, true)
	require.Equal(t, map[string]string{"": "", "state": "1", "out": "", "out/log": "frames"}, entriesOf(t, r.taken[0]))
}

func TestAVersionThatLacksASavedOutputIsRefused(t *testing.T) {
	r := newRun(t, "frames")
	require.NoError(t, r.begin("frames", 0, "a").Close())
	r.replace("1")
	r.looks(1, true)
	r.replace("2")
	require.NoError(t, os.Rename(r.folder+"/frames", r.folder+"/moved"))
	r.looks(1, true)
	require.Len(t, r.taken, 1)
	require.ErrorContains(t, r.refusal, "frames is gone")
}

func TestNoNameLeadsOutOfTheFolder(t *testing.T) {
	for _, name := range []string{"state", "log"} {
		r, outside := newRun(t, "log"), t.TempDir()+"/private"
		require.NoError(t, os.WriteFile(outside, []byte("private"), 0o600))
		r.replace("1")
		require.NoError(t, os.Symlink(outside, r.folder+"/new"))
		require.NoError(t, os.Rename(r.folder+"/new", r.folder+"/"+name))
		r.rests()
		r.hasTaken()
		require.ErrorContains(t, r.refusal, "leads out")
	}
}

// The writer does each step whole between two looks, or dies in it and stops. Its output is as long as its number of steps.
func TestEveryVersionThatIsTakenIsOneThatARandomWriterCompleted(t *testing.T) {
	taken := 0
	for seed := range uint64(40) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newRun(t, "frames")
		for step := 1; random.IntN(12) > 0; step++ {
			require.NoError(t, r.begin("frames", os.O_TRUNC, strings.Repeat("f", step)).Close())
			whole := strconv.Itoa(step) + " whole"
			switch random.IntN(6) {
			case 0:
				r.replace("")
			case 1:
				r.write(whole)
			case 2:
				_ = os.Remove(r.path())
			case 3:
				file := r.begin("state", os.O_TRUNC, whole[:2])
				r.rests()
				_, _ = file.WriteString(whole[2:])
				require.NoError(t, file.Close())
			default:
				r.replace(whole)
			}
			if len(r.taken) > 0 && random.IntN(4) == 0 {
				require.NoError(t, os.Remove(r.folder+"/frames"))
			}
			r.looks(random.IntN(2*restLooks+1), true)
		}
		r.write("torn")
		r.LookLast(false)
		for _, state := range r.taken {
			entries := entriesOf(t, state)
			require.Equal(t, strconv.Itoa(len(entries["frames"]))+" whole", entries["state"], "seed %d", seed)
		}
		taken += len(r.taken)
	}
	require.Greater(t, taken, 40)
}

func TestAVersionThatIsPutOffIsOfferedAgainWhileItsProgramRuns(t *testing.T) {
	r := newRun(t)
	take, putOff := r.take, func(io.Reader, bool) error { return NotNow{io.ErrNoProgress} }
	r.take = putOff
	r.replace("1")
	r.looks(3, true)
	r.take = take
	r.looks(1, true)
	require.NoError(t, r.refusal)
	r.take = putOff
	r.replace("2")
	r.looks(1, true)
	r.take = take
	r.LookLast(true)
	r.hasTaken("1")
	require.ErrorIs(t, r.refusal, io.ErrNoProgress)
}
