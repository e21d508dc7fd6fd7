package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// beatRunnersOf returns runners whose every turn is a call of turn.
func beatRunnersOf(count int, turn func(*beatRunners)) *beatRunners {
	r := &beatRunners{count: count, loop: &loop{}}
	r.loop.runner = &runner{turn: func() bool {
		turn(r)
		return false
	}}
	return r
}

func TestStalledWorkHoldsOnlyOneBeatRunner(t *testing.T) {
	started, resume, ended := make(chan struct{}), make(chan struct{}), make(chan struct{})
	work := func() {
		close(started)
		<-resume
	}
	var accepted []bool
	r := beatRunnersOf(2, func(r *beatRunners) { accepted = append(accepted, r.offer(work)) })
	go func() {
		defer close(ended)
		r.takeTurn()
	}()
	<-started
	r.takeTurn()
	require.Equal(t, []bool{true, false}, accepted)

	close(resume)
	<-ended
	ran := false
	work = func() { ran = true }
	r.takeTurn()
	require.True(t, ran, "a runner that is free again takes work")
}

func TestBeatRunnersAcceptOnlyWorkThatTheyWillStartAtOnce(t *testing.T) {
	var none *beatRunners
	require.False(t, none.offer(t.Fail), "there is no beat")
	require.False(t, beatRunnersOf(2, nil).offer(t.Fail), "both runners sleep")
	beatRunnersOf(1, func(r *beatRunners) { require.False(t, r.offer(t.Fail), "no runner would be left") }).takeTurn()
}

func TestBeatRunnersShareOneRowOfBeats(t *testing.T) {
	r, now := &beatRunners{}, time.Now()
	require.Equal(t, now, r.reserveBeat(now))
	require.Equal(t, now.Add(beatInterval), r.reserveBeat(now))
	require.Equal(t, now.Add(2*beatInterval), r.reserveBeat(now.Add(beatInterval/2)))
	late := now.Add(time.Second)
	require.Equal(t, late, r.reserveBeat(late))
	require.Equal(t, late.Add(beatInterval), r.reserveBeat(late), "missed beats are not made up")
}
