package worker

import (
	"context"
	"errors"
	"os"

	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/tools/worker/process"
)

// Jobs hear of the worker's notice through a file, which costs them nothing until they look, and through a signal if the user has named one.

// noticeVariable has the path of a file that exists once the worker has notice.
const noticeVariable = "SHARDLINE_NOTICE="

// errNoticed replaces the ending of a program that has had the NoticeSignal. It may have stopped early with any exit code.
var errNoticed = errors.New("it was told of the worker's notice, so its output may be incomplete")

// passOnNotice tells the programs once the loop has notice, unless stop has been called.
func (w *worker) passOnNotice() (stop func()) {
	path := w.guard.NewPath()
	w.Env = append(w.Env, noticeVariable+path)
	noticed, notice := context.WithCancel(context.Background())
	w.noticed = noticed
	stopped, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		select {
		case <-w.Loop.Notice:
			if file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o644); err == nil { // Without TMPDIR, the jobs have been warned.
				_ = file.Close()
			}
			notice()
		case <-stopped:
		}
	}()
	return func() { close(stopped); <-done }
}

// signalAtNotice sends a program the NoticeSignal when that is due. The function that it returns must be called
// once, after the program's end, and reports whether the signal was sent.
func (w *worker) signalAtNotice(program *process.Session) (wasNoticed func() bool) {
	if w.NoticeSignal == 0 {
		return func() bool { return false }
	}
	wasSent := make(chan bool, 1)
	stop := context.AfterFunc(w.noticed, func() {
		isRunning := !program.HasExited()
		if isRunning {
			program.Signal(w.NoticeSignal)
		}
		wasSent <- isRunning
	})
	return func() bool { return !stop() && <-wasSent }
}

// unlessNoticed excuses the failure of a child that has had the NoticeSignal, which may be its cause.
func (w *worker) unlessNoticed(failure error) error {
	if w.NoticeSignal != 0 && w.noticed.Err() != nil {
		return loop.Excuse(errNoticed)
	}
	return failure
}
