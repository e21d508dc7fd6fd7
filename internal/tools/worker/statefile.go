package worker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/tools/worker/process"
	"github.com/shardline/shardline/internal/tools/worker/restart"
	"github.com/shardline/shardline/internal/tools/worker/savefile"
)

// With --state-file, each run works in its own scratch folder. So no two slots share the file, and no job finds another's.

// startDirVariable has the worker's own working folder.
const startDirVariable = "SHARDLINE_START_DIR="

// CheckStateFiles cleans the names of the StateFiles, and refuses those that cannot work with the Command.
func (c *Config) CheckStateFiles() error {
	if len(c.StateFiles) == 0 {
		return nil
	}
	if c.Persistent {
		return errors.New("--state-file does not go with --persistent, since one file would serve many jobs; have the child save each job's state")
	}
	for i, name := range c.StateFiles {
		if c.StateFiles[i] = filepath.Clean(name); !filepath.IsLocal(name) || c.StateFiles[i] == "." {
			return fmt.Errorf("--state-file %q must be a name within the job's scratch folder, in which the program will run", name)
		}
	}
	for _, argument := range c.Command[1:] {
		info, err := os.Stat(argument)
		if err == nil && info.Mode().IsRegular() && !filepath.IsAbs(argument) && !slices.Contains(c.StateFiles, filepath.Clean(argument)) {
			return fmt.Errorf(`with --state-file, the program runs in an empty folder and will not find %s; write "$PWD/%[1]s" for an input, or remove an old output`, argument)
		}
	}
	return nil
}

// prepareRestarts readies a worker whose programs run in other folders.
func (w *worker) prepareRestarts() error {
	folder, err := os.Getwd()
	if err != nil {
		return err
	}
	if w.Env = append(w.Env, startDirVariable+folder); !filepath.IsAbs(w.path) {
		w.path = folder + "/" + w.path
	}
	// A version is refused once the job has printed, which the worker cannot see while that is in a buffer.
	w.Env = append(w.Env, "PYTHONUNBUFFERED=1")
	w.restarts, err = restart.NewWatcher()
	return err
}

// programState is the files of one run's state.
type programState struct {
	// apart is the folder that has the state from which the run resumes, if that is not its scratch folder.
	apart string
	// file is nil without --state-file.
	file *restart.File
	// log says why the file was not saved, and logged is the last such reason.
	log    func(string)
	logged string
	// wasLate is set once a version that comes after results is worth a warning.
	wasLate bool
	// captures is empty without --state-file.
	captures captures
}

// resumeProgram gives a program that is about to start its job's last save, and begins to follow its restart file.
func (w *worker) resumeProgram(handling context.Context, cmd *exec.Cmd, scratch string) (state *programState, err error) {
	job, slot := loop.JobOf(handling)
	state = &programState{}
	if w.restarts == nil && job.Saved == nil {
		return state, nil
	}
	var saved string
	if w.restarts == nil {
		state.apart, saved, err = w.restoreApart(handling)
	} else if job.Saved != nil {
		saved = filepath.Join(scratch, w.StateFiles[0])
		if err = os.MkdirAll(filepath.Dir(saved), 0o700); err != nil {
			return nil, noRoomForState(err)
		}
		var path string
		if path, err = restore(handling, saved, scratch, state.captures.keepWhole); path == "" {
			saved = ""
		} else if err = savefile.CheckLinks(scratch, w.StateFiles); err != nil {
			err = fmt.Errorf("its saved state is refused: %w", err)
		}
	}
	if err != nil {
		state.close()
		return nil, err
	}
	if saved != "" {
		cmd.Env = append(cmd.Env, savedVariable+saved)
	}
	if w.restarts == nil {
		return state, nil
	}
	cmd.Dir, cmd.Env = scratch, append(cmd.Env, "PWD="+scratch)
	state.log = func(why string) { w.logf(job.Tuple, "%s was not saved: %s", w.StateFiles[0], why) }
	claim := job.Handle().String()
	_, _ = w.slots[slot].running.progressOf(claim) // This shows that the job saves.
	state.captures.progress = func() (permit, error) { return w.slots[slot].running.progressOf(claim) }
	state.file, err = w.restarts.Follow(scratch, w.StateFiles, state.captures.take, state.noteRefusal)
	if err != nil {
		state.captures.close()
		return nil, loop.Abort(err)
	}
	w.slots[slot].running.follow(state.file)
	return state, nil
}

// noteRefusal logs each new reason once. A program's last version may well be found after its results, so that reason waits for a second time.
func (p *programState) noteRefusal(err error) {
	switch {
	case p.logged == err.Error() || errcode.Is(err, errcode.ClaimLost):
	case err == errHasPrinted && !p.wasLate: //nolint:errorlint // errors.Is would match any error of that code.
		p.wasLate = true
	default:
		p.logged = err.Error()
		p.log(p.logged)
	}
}

func (p *programState) close() {
	if p.file != nil {
		p.file.Close()
	}
	p.captures.close()
	if p.apart != "" {
		process.RemoveScratch(p.apart)
	}
}

func (p *programState) aroundSignal(send func()) {
	if p.file == nil {
		send()
	} else {
		p.file.AroundSignal(send)
	}
}

func (p *programState) poll(isUndisturbed func() bool) (stop func()) {
	if p.file == nil {
		return func() {}
	}
	return p.file.Poll(isUndisturbed)
}

// runEnd says why a run is over without a result.
type runEnd struct{ wasAsked, wasSignalledByStranger, hasBackground, hasMetTrouble bool }

// endCutShort ends the session of a program whose job is not finished, and saves the restart file that it leaves.
// A write in place counts only if its writer has left as it was asked to, or by its own choice.
func (w *worker) endCutShort(p *programState, started *process.Session, ending *os.ProcessState, end runEnd) {
	if p.file == nil || ending == nil {
		started.End(true)
		return
	}
	status, _ := ending.Sys().(syscall.WaitStatus)
	inOrder := end.wasAsked && !w.isCrash(status) || !end.wasAsked && ending.ExitCode() == exitTryLater && !end.wasSignalledByStranger
	p.wasLate = true
	// A script may leave at the signal, while the program that it has started goes on to write.
	p.file.LookLast(inOrder && !end.hasBackground && !started.WasTerminated() && (ending.Exited() || started.IsOver()))
	haveLeft := started.End(true) && !slices.ContainsFunc(started.Orphans, w.isCrash)
	if p.file.LookLast(inOrder && end.wasAsked && haveLeft); !p.file.Exists() {
		p.log("the program has not written it in the folder in which it was started")
	}
	hasFailedByItself := !end.wasAsked && !end.wasSignalledByStranger && !end.hasMetTrouble && !inOrder && !ending.Success()
	if hasFailedByItself && !p.file.HasChanged() { // A job that has begun another write has got past the last.
		p.captures.takeBack()
	}
}

// isCrash is for a process that was asked to stop.
func (w *worker) isCrash(status syscall.WaitStatus) bool {
	code := status.ExitStatus()
	signal := syscall.Signal(code - 128) // as a shell reports it
	if status.Signaled() {
		signal = status.Signal()
	}
	return code != 0 && code != exitTryLater && signal != syscall.SIGTERM && (signal <= 0 || signal != w.NoticeSignal)
}
