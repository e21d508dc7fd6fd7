package follow

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// queue is a scheduler in which nothing happens by itself.
type queue struct {
	workers            []Worker
	submitted          int
	listErr, submitErr error
}

func (q *queue) List(context.Context) ([]Worker, error) {
	listed := slices.Clone(q.workers)
	q.workers = slices.DeleteFunc(q.workers, func(w Worker) bool { return w.State >= Ended })
	return listed, q.listErr
}

func (q *queue) Submit(context.Context) error {
	if q.submitErr == nil {
		q.submitted++
		q.workers = append(q.workers, Worker{ID: strconv.Itoa(q.submitted)})
	}
	return q.submitErr
}

func (q *queue) Withdraw(_ context.Context, ids []string) error {
	q.workers = slices.DeleteFunc(q.workers, func(w Worker) bool { return slices.Contains(ids, w.ID) })
	return nil
}

func (q *queue) Explain(_ context.Context, w Worker) string { return "the log of " + w.ID }

func (q *queue) move(from, to State) {
	for i := range q.workers {
		if q.workers[i].State == from {
			q.workers[i].State = to
		}
	}
}

func newFollower(limits Limits) (*Follower, *queue) {
	q := &queue{}
	return &Follower{Limits: limits, Scheduler: q, Log: func(string) {}}, q
}

func TestWorkersFollowTheJobsWithinBothLimits(t *testing.T) {
	f, q := newFollower(Limits{Slots: 8, Max: 10, Backlog: 4})
	round := func(demand Demand) int {
		require.NoError(t, f.Adjust(t.Context(), demand))
		return len(q.workers)
	}
	require.Equal(t, 0, round(Demand{}))
	require.Equal(t, 2, round(Demand{Waiting: 9}))
	require.Equal(t, 4, round(Demand{Waiting: 1000}))
	require.Equal(t, 4, round(Demand{Waiting: 1000}))
	q.move(Pending, Running)
	require.Equal(t, 8, round(Demand{Waiting: 968, Claimed: 32}))
	q.move(Pending, Running)
	require.Equal(t, 10, round(Demand{Waiting: 936, Claimed: 64}))
	require.Equal(t, 8, round(Demand{Claimed: 64}), "only the pending ones are withdrawn")
}

func TestNothingIsSubmittedWhileTheQueueCannotBeRead(t *testing.T) {
	f, q := newFollower(Limits{Slots: 1, Max: 3, Backlog: 3})
	q.listErr = errors.New("no controller")
	require.ErrorIs(t, f.Adjust(t.Context(), Demand{Waiting: 5}), q.listErr)
	require.Zero(t, q.submitted)
}

func TestThreeWorkersThatFailOrDoNothingEndTheFollower(t *testing.T) {
	for _, ending := range []State{Failed, Ended} {
		f, q := newFollower(Limits{Slots: 1, Max: 1, Backlog: 1})
		for range 3 {
			require.NoError(t, f.Adjust(t.Context(), Demand{Waiting: 5}))
			q.move(Pending, ending)
		}
		err := f.Adjust(t.Context(), Demand{Waiting: 5})
		require.ErrorIs(t, err, ErrFailing)
		require.ErrorContains(t, err, "the log of 3")
	}
}

func TestALongJobMayOutlastManyWorkers(t *testing.T) {
	f, q := newFollower(Limits{Slots: 1, Max: 1, Backlog: 1})
	for range 10 {
		require.NoError(t, f.Adjust(t.Context(), Demand{Waiting: 1}))
		q.move(Pending, Running)
		require.NoError(t, f.Adjust(t.Context(), Demand{Claimed: 1}))
		// The scheduler takes a while to end the job of a worker that has left.
		require.NoError(t, f.Adjust(t.Context(), Demand{Waiting: 1}))
		q.move(Running, Ended)
	}
	require.Equal(t, 10, q.submitted)
}

func TestCancelledWorkersAreReplaced(t *testing.T) {
	f, q := newFollower(Limits{Slots: 1, Max: 5, Backlog: 5})
	for range 3 {
		require.NoError(t, f.Adjust(t.Context(), Demand{Waiting: 5}))
		q.move(Pending, Interrupted)
	}
	require.Equal(t, 15, q.submitted)
}

func TestFailuresBesideWorkingWorkersOnlySlowTheSubmissions(t *testing.T) {
	f, q := newFollower(Limits{Slots: 1, Max: 100, Backlog: 8})
	q.workers = []Worker{{ID: "sound", State: Running}}
	round := func(done uint64) int {
		before := q.submitted
		require.NoError(t, f.Adjust(t.Context(), Demand{Waiting: 1000, Claimed: 1, Done: done}))
		return q.submitted - before
	}
	require.Equal(t, 8, round(0))
	q.move(Pending, Failed)
	require.Equal(t, []int{0, 0, 0, 0}, []int{round(0), round(0), round(0), round(0)})
	require.Equal(t, 1, round(1), "a finished job allows another try")
	q.move(Pending, Failed)
	for _, want := range []int{1, 2, 4, 8, 8} {
		require.Equal(t, want, round(2))
		q.move(Pending, Running)
	}
}

func TestRefusedSubmissionsEndTheFollowerOnlyIfItHasNoWorker(t *testing.T) {
	f, q := newFollower(Limits{Slots: 1, Max: 5, Backlog: 5})
	q.workers, q.submitErr = []Worker{{ID: "queued"}}, errors.New("over the limit")
	for range 10 {
		require.Equal(t, q.submitErr, f.Adjust(t.Context(), Demand{Waiting: 5}))
	}
	q.workers = nil
	for range 3 {
		require.NoError(t, f.Adjust(t.Context(), Demand{Waiting: 5}))
	}
	err := f.Adjust(t.Context(), Demand{Waiting: 5})
	require.ErrorIs(t, err, ErrFailing)
	require.ErrorContains(t, err, "over the limit")
}
