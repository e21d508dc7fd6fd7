package restart

import (
	"errors"
	"os"
)

var errUnsupported = errors.New("--state-file needs Linux, which tells when a file is completely written; have the job call 'shardline save' instead")

// Watcher cannot be made here.
type Watcher struct{}

type watch struct{}

// NewWatcher always fails.
func NewWatcher() (*Watcher, error) { return nil, errUnsupported }

// Close does nothing.
func (*Watcher) Close() {}

func (*Watcher) add(string) (*watch, error) { return nil, errUnsupported }
func (*watch) remove()                      {}
func (*watch) history() history             { return history{} }

func holdOffWriters(*os.File) (release func(), err error) { return func() {}, errUnsupported }
