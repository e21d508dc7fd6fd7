package fleet

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// A state begins with its job, the run that saved it and its position. The rest follows from those, so a torn state shows.
const stateHeaderBytes, mostStateBytes = 24, 1 << 30

// shifts is how many different fillings a state can have.
const shifts = 1 << 16

// position is how much of a job's length a run has reached.
type position struct {
	Run uint64
	At  time.Duration
}

// states makes and checks the states of one size.
type states struct {
	size  int
	noise []byte
}

func newStates(size int) states {
	s := states{size, make([]byte, size+shifts)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(s.noise) // it never fails
	return s
}

func (s states) encode(job int64, p position) []byte {
	header := make([]byte, 0, s.size)
	for _, field := range [...]uint64{uint64(job), p.Run, uint64(p.At)} {
		header = binary.LittleEndian.AppendUint64(header, field)
	}
	return append(header, s.noise[(p.Run+uint64(p.At))%shifts:][:s.size-stateHeaderBytes]...)
}

func (s states) decode(job int64, state []byte) (p position, err error) {
	if len(state) != s.size {
		return p, fmt.Errorf("job %d resumed from a state of %d bytes, and not %d", job, len(state), s.size)
	}
	field := func(i int) uint64 { return binary.LittleEndian.Uint64(state[8*i:]) }
	switch p = (position{field(1), time.Duration(field(2))}); {
	case int64(field(0)) != job:
		return p, fmt.Errorf("job %d resumed from the state of job %d", job, int64(field(0)))
	case !bytes.Equal(state, s.encode(job, p)):
		return p, fmt.Errorf("job %d resumed from a torn state", job)
	}
	return p, nil
}

// checkResumes returns an error if one of a job's runs began from a state that no run had saved, or from one that was out of date.
// A state may have been replaced since the run's claim was asked for, but nothing that such a run saves may be stored.
// Its result may count only if a second copy has replaced the state, since any other run's claim would have ended its own.
func checkResumes(runs []run) error {
	for _, r := range runs {
		isKnown := r.From == position{}
		hasStored := r.Confirmed > r.From.At || r.ID != 0 && slices.ContainsFunc(runs, func(heir run) bool { return heir.From.Run == r.ID })
		for _, other := range runs {
			isKnown = isKnown || other.ID == r.From.Run && r.From.At <= other.Saved
			isStale := r.IsRestored && other.Confirmed > r.From.At && other.ConfirmedAt < r.Start
			if isStale && (other.ConfirmedAt < r.Start-r.Unstarted || hasStored || r.Fate == stored && !other.MayBeCopy) {
				return fmt.Errorf("job %d began from %v of its work at %v, but a state of %v had been confirmed at %v; its runs: %v",
					r.Job, r.From.At, r.Start, other.Confirmed, other.ConfirmedAt, runs)
			}
		}
		if !isKnown {
			return fmt.Errorf("job %d resumed from a state of %v that no run had saved; its runs: %v", r.Job, r.From.At, runs)
		}
	}
	return nil
}

// creditSaves gives each run of a job the work that it has handed on to the one that counts.
func creditSaves(runs []run, counted *run) {
	for heir, steps := counted, 0; heir.From.Run != 0 && steps < len(runs); steps++ {
		from := heir.From
		for i := range runs {
			if runs[i].ID == from.Run {
				heir = &runs[i]
				heir.handedOn = from.At - heir.From.At
			}
		}
	}
}
