// Package campaign waits for the end of a campaign, and tells whether it left jobs parked. It needs
// only waits and counts, so it gives the same answer through a node of any release.
package campaign

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Call runs a request, and leaves the ID of its space in it. Several may run at once.
type Call func(*wire.Request) (wire.Reply, error)

// Wait runs a wait, and returns the jobs that are parked at its end, or nil if none is.
//
// Unless the node says that there are none, they are counted after the wait, so someone may have requeued them in between. A count that finds
// work but nothing parked therefore proves nothing, and the wait begins again.
func Wait(wait wire.Request, call Call) (*Parked, error) {
	stages := slices.Concat(wait.After, [][]byte{wait.Pattern})
	slices.SortFunc(stages, bytes.Compare)
	stages = slices.CompactFunc(stages, bytes.Equal)
	for {
		if reply, err := call(&wait); err != nil || reply.Lacks&wire.LacksParked != 0 {
			return nil, err
		}
		all, err := countAll(wait.Space, stages, call)
		if err != nil {
			return nil, err
		}
		var parked Parked
		var work uint64
		for i, counts := range all {
			if work += counts.Count + counts.Claimed; counts.Parked > 0 {
				parked.Jobs += counts.Parked
				parked.stages = append(parked.stages, fmt.Sprintf("%d of %s", counts.Parked, notation.Text(stages[i])))
			}
		}
		switch {
		case parked.Jobs > 0:
			return &parked, nil
		case work == 0:
			return nil, nil
		}
	}
}

func countAll(space uint64, stages [][]byte, call Call) ([]wire.Reply, error) {
	var counting errgroup.Group
	all := make([]wire.Reply, len(stages))
	for i, stage := range stages {
		counting.Go(func() (err error) {
			all[i], err = call(&wire.Request{Op: wire.OpCount, Space: space, Pattern: stage})
			return err
		})
	}
	return all, counting.Wait()
}

// ErrParked is what a [Parked] is for [errors.Is].
var ErrParked = errors.New("the campaign ended with parked jobs")

// Parked is the error of a campaign that ended with parked jobs.
type Parked struct {
	// Jobs adds up those of all the stages.
	Jobs   uint64
	stages []string
}

// Summary says what is parked. The remedy is left to the caller, since each interface has its own names for it.
func (p *Parked) Summary() string { return ErrParked.Error() + ": " + strings.Join(p.stages, ", ") }

func (p *Parked) Error() string {
	return p.Summary() + ". ScanParked gives their errors, and AllowParked accepts them"
}

func (p *Parked) Unwrap() error { return ErrParked }
