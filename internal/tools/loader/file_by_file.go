package loader

import (
	"context"
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Refused is the cause of an Unfinished load that has met a bad file, after it had begun with those before.
type Refused struct{ error }

func (r Refused) Unwrap() error { return r.error }

func (o *Options) checkFileByFile() error {
	if o.FileByFile && (o.As == "" || o.Types == nil || slices.Contains(o.Types, tuple.Any)) {
		return errors.New("--file-by-file needs --as, and --types with a type for each column, since a later file could need a wider one")
	}
	return nil
}

// writeFileByFile writes the files that have passed their survey, while the next are surveyed. Its marker stands
// to the end, since no plan speaks for the files to come. It reports whether it may have changed anything.
func (l *load) writeFileByFile(ctx context.Context) (began bool, err error) {
	if err := l.mark(ctx); err != nil {
		return false, err
	}
	if err := l.openFiles(ctx); err != nil {
		return false, err
	}
	surveying, stop := context.WithCancel(ctx)
	passed, surveyed := make(chan *file, len(l.files)), make(chan error, 1)
	surveyor := *l
	surveyor.Progress = nil // one line cannot show two stages
	go func() {
		defer close(passed)
		surveyed <- surveyor.surveyEach(surveying, func() error { return nil }, func(f *file) { passed <- f })
	}()
	defer func() {
		stop()
		for range passed { // which waits for the survey to let go of its files
		}
	}()
	var written []*file
	for f := range passed {
		// Each round of planning reads the whole ledger, so it takes all the files that are ready.
		for l.files = []*file{f}; len(passed) > 0; {
			l.files = append(l.files, <-passed)
		}
		err := l.planFiles(ctx)
		if errors.Is(err, errTwice) { // The rows may be those of a file to come.
			for f := range passed {
				l.files = append(l.files, f)
			}
			err = l.planFiles(ctx)
		}
		if err != nil {
			return began, err
		}
		if err := l.openRuns(ctx); err != nil {
			return true, Unfinished{err}
		}
		if err := l.write(ctx); err != nil {
			return true, Unfinished{err}
		}
		began, written, l.settled = true, append(written, l.files...), new(l.shape)
	}
	l.files = written
	return began, <-surveyed
}

func (l *load) planFiles(ctx context.Context) error {
	if err := l.agree(); err != nil {
		return err
	}
	return l.plan(ctx)
}
