package fleet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/shardline/shardline"
)

// realKeeper has a real job make its saves. It sends "save" or "wait" and the path of a state, and the job replies with an error or with nothing.
type realKeeper struct {
	machine *machine
	conn    net.Conn
	// connected ends with the job's process.
	connected      context.Context
	statePath, dir string
	replies        chan string
}

// A real worker says neither when it has asked for a claim, nor whether that is a copy.
func (k *realKeeper) saved(_ context.Context, r *run) ([]byte, error) {
	if r.Unstarted, r.MayBeCopy = r.Start-k.machine.onAt, k.machine.host.SecondCopies; k.statePath == "" {
		return nil, nil
	}
	return os.ReadFile(k.statePath)
}

func (k *realKeeper) save(_ context.Context, state []byte) error { return k.order("save", state) }

func (k *realKeeper) saveAndWait(_ context.Context, state []byte) error {
	return k.order("wait", state)
}

func (k *realKeeper) notice(context.Context) <-chan struct{} { return k.machine.working.Done() }

// order returns once the job has replied, since it can make only one call at a time. Its reply does not tell a refusal
// from a lost claim, so neither fails the benchmark.
func (k *realKeeper) order(kind string, state []byte) error {
	if k.connected.Err() != nil { // The reply to the last order may still have come.
		return shardline.ErrOutcomeUnknown
	}
	file, err := os.CreateTemp(k.dir, "state-")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }() // or else it goes with its folder
	if _, err := file.Write(state); errors.Join(err, file.Close()) != nil {
		return fmt.Errorf("could not write %s", file.Name())
	}
	_, _ = fmt.Fprintf(k.conn, "%s\x00%s\x00", kind, file.Name()) // an error ends the connection
	select {
	case reply := <-k.replies:
		if reply == "" {
			return nil
		}
	case <-k.connected.Done():
	}
	return shardline.ErrOutcomeUnknown
}
