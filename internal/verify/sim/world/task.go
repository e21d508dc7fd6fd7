package world

import (
	"iter"
	"runtime/debug"
	"time"
)

// Task is a script that runs as a coroutine of the world, so that it can wait in
// straight-line code and still take its turns in a fixed order.
type Task struct {
	world  *World
	yield  func(struct{}) bool
	resume func() (struct{}, bool)
}

// abandoned unwinds a task whose world has closed.
type abandoned struct{}

// Spawn starts a task.
func (w *World) Spawn(script func(*Task)) {
	t := &Task{world: w}
	var stop func()
	t.resume, stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (abandoned{}) {
				w.Failf("panic: %v\n%s", cause, debug.Stack())
			}
		}()
		t.yield = yield
		script(t)
	})
	w.stops = append(w.stops, stop)
	t.Wake(0)
}

// Park waits for Wake.
func (t *Task) Park() {
	if !t.yield(struct{}{}) {
		panic(abandoned{})
	}
}

// Wake ends one Park after a delay.
func (t *Task) Wake(delay time.Duration) { t.world.After(delay, func() { t.resume() }) }

// Sleep waits for a random time from least to most.
func (t *Task) Sleep(least, most time.Duration) {
	t.Wake(t.world.Between(least, most))
	t.Park()
}

// Await polls done until it is true or limit has passed, and returns its last answer.
func (t *Task) Await(limit time.Duration, done func() bool) bool {
	for end := t.world.now + limit; !done(); t.Sleep(20*time.Millisecond, 60*time.Millisecond) {
		if t.world.now >= end {
			return false
		}
	}
	return true
}
