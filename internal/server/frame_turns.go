package server

import (
	"cmp"
	"slices"
)

// frameSource is what the large frames that wait in one line have in common.
type frameSource struct {
	space    uint64
	endsWork bool
	// overHTTP frames have had a turn already, and each holds up the other callers of its session.
	overHTTP bool
}

// endingsWeight is how many times as many bytes a line of endings gets as any other.
const endingsWeight = 8

// frameTurns has lines of large frames take turns by their bytes. So a frame waits
// for those ahead in its own line, and otherwise for one round.
type frameTurns[T comparable] struct {
	// lines are in the order of their turns, and none is empty.
	lines []*frameLine[T]
	// now is when the last frame that went was due, in bytes served to each line.
	now int64
}

type frameLine[T comparable] struct {
	source frameSource
	due    int64
	frames []sizedFrame[T]
}

type sizedFrame[T comparable] struct {
	frame T
	size  int
}

func (t *frameTurns[T]) isEmpty() bool { return len(t.lines) == 0 }

// nextSource, nextSize and pop need a frame.
func (t *frameTurns[T]) nextSource() frameSource { return t.lines[0].source }
func (t *frameTurns[T]) nextSize() int           { return t.lines[0].frames[0].size }

func (t *frameTurns[T]) pop() T {
	line := t.lines[0]
	frame := line.frames[0].frame
	t.now = line.due
	t.remove(line.source, frame)
	return frame
}

func (t *frameTurns[T]) push(source frameSource, size int, frame T) {
	if at := t.find(source); at >= 0 {
		t.lines[at].frames = append(t.lines[at].frames, sizedFrame[T]{frame, size})
	} else {
		t.schedule(&frameLine[T]{source: source, frames: []sizedFrame[T]{{frame, size}}})
	}
}

// remove reports whether the frame was still waiting.
func (t *frameTurns[T]) remove(source frameSource, frame T) bool {
	at := t.find(source)
	if at < 0 {
		return false
	}
	line := t.lines[at]
	place := slices.IndexFunc(line.frames, func(f sizedFrame[T]) bool { return f.frame == frame })
	if place > 0 {
		line.frames = slices.Delete(line.frames, place, place+1)
	} else if place == 0 {
		line.frames[0], line.frames = sizedFrame[T]{}, line.frames[1:]
		if t.lines = slices.Delete(t.lines, at, at+1); len(line.frames) > 0 {
			t.schedule(line)
		}
	}
	return place >= 0
}

func (t *frameTurns[T]) find(source frameSource) int {
	return slices.IndexFunc(t.lines, func(line *frameLine[T]) bool { return line.source == source })
}

func (t *frameTurns[T]) schedule(line *frameLine[T]) {
	cost := int64(line.frames[0].size)
	if line.source.endsWork {
		cost /= endingsWeight
	}
	line.due = t.now + cost
	at, _ := slices.BinarySearchFunc(t.lines, line.due+1, func(l *frameLine[T], due int64) int { return cmp.Compare(l.due, due) })
	t.lines = slices.Insert(t.lines, at, line)
}
