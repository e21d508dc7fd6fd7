package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// keepersOf returns keepers whose every turn is a call of turn.
func keepersOf(count int, turn func(*keepers)) *keepers {
	k := &keepers{count: count, loop: &loop{}}
	k.loop.runner = &runner{turn: func() bool {
		turn(k)
		return false
	}}
	return k
}

func TestStalledWorkHoldsOnlyOneKeeper(t *testing.T) {
	started, resume, ended := make(chan struct{}), make(chan struct{}), make(chan struct{})
	work := func() {
		close(started)
		<-resume
	}
	var accepted []bool
	k := keepersOf(2, func(k *keepers) { accepted = append(accepted, k.offer(work)) })
	go func() {
		defer close(ended)
		k.takeTurn()
	}()
	<-started
	k.takeTurn()
	require.Equal(t, []bool{true, false}, accepted)

	close(resume)
	<-ended
	ran := false
	work = func() { ran = true }
	k.takeTurn()
	require.True(t, ran, "a keeper that is free again takes work")
}

func TestKeepersAcceptOnlyWorkThatTheyWillStartAtOnce(t *testing.T) {
	var none *keepers
	require.False(t, none.offer(t.Fail), "there is no beat")
	require.False(t, keepersOf(2, nil).offer(t.Fail), "both keepers sleep")
	keepersOf(1, func(k *keepers) { require.False(t, k.offer(t.Fail), "no keeper would be left") }).takeTurn()
}

func TestKeepersShareOneRowOfBeats(t *testing.T) {
	k, now := &keepers{}, time.Now()
	require.Equal(t, now, k.reserveBeat(now))
	require.Equal(t, now.Add(beatInterval), k.reserveBeat(now))
	require.Equal(t, now.Add(2*beatInterval), k.reserveBeat(now.Add(beatInterval/2)))
	late := now.Add(time.Second)
	require.Equal(t, late, k.reserveBeat(late))
	require.Equal(t, late.Add(beatInterval), k.reserveBeat(late), "missed beats are not made up")
}
