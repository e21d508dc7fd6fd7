package worker

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Between tabs, 6 may be the job's name "6" or a score, and nothing may be the job's blank note or a
// score that is missing. One line cannot tell. But a program fills a column in the same way for every
// job, so the lines that leave no doubt say how to read the others.
//
// A program that prints one property a line fills a column in several ways, so each role of a column has its own facts too.

const (
	// mostColumnFacts bounds what a worker remembers of its program's columns. Roles may use half.
	mostColumnFacts = 1 << 16
	// lastRoleLine is the line whose role all later ones share.
	lastRoleLine = 256
)

// label matches a word that may say what the next cell holds.
var label = regexp.MustCompile(`^[\pL_ :=-]{1,64}$`)

// columns remembers how a program has filled the columns of its tab-separated lines. It is safe for concurrent use.
type columns struct {
	mu sync.Mutex
	// held has the sources that a column has surely had.
	held map[columnSource]bool
	// suspected has the first text that a column may have had from a source.
	suspected map[columnSource]string
}

// column is a column of all lines with one name and width or, if line is set, one of its roles.
type column struct {
	name         string
	width, index int
	// label is the program's own word in the cell before, and line counts a job's lines with that label from 1.
	label string
	line  int
}

// roleIn counts a line, and returns the role that the column has in it.
func (at column) roleIn(cells []cell, lines map[column]int) column {
	if at.index > 1 {
		if before := &cells[at.index-1]; len(before.echoes) == 0 && before.field.Kind == tuple.String && label.Match(before.text) {
			at.label = string(before.text)
		}
	}
	lines[at]++
	at.line = min(lines[at], lastRoleLine)
	return at
}

func (at column) mostFacts() int {
	if at.line > 0 {
		return mostColumnFacts / 2
	}
	return mostColumnFacts
}

// columnSource is a column with the position of one of the job's strings, or with ownValue.
type columnSource struct {
	column
	source int
}

// ownValue is the source of a number, a bool or bytes.
const ownValue = -1

// settle learns from a line, and gives each of its cells that has two readings the right one, or a doubt.
func (m *columns) settle(cells []cell, jobFields int, lines map[column]int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.held == nil {
		m.held, m.suspected = map[columnSource]bool{}, map[columnSource]string{}
	}
	at := column{width: len(cells)}
	if first := cells[0]; first.field.Kind == tuple.String && !first.repeatsValue() {
		at.name = fmt.Sprintf("%.64s", first.text)
	}
	for at.index = range cells {
		c, role := &cells[at.index], at.roleIn(cells, lines)
		switch sources := c.stringSources(); {
		case len(sources) == 0 && c.field.Kind != tuple.String:
			m.learn(at, ownValue)
			m.learn(role, ownValue)
		case len(sources) > 0 && !c.isBlank() && guessField(c.text).Kind == tuple.String:
			m.learn(at, sources...)
			m.learn(role, sources...)
		case len(sources) > 0:
			m.choose(at, role, cells, jobFields)
		}
	}
}

func (m *columns) learn(at column, sources ...int) {
	for _, source := range sources {
		if len(m.held) < at.mostFacts() {
			m.held[columnSource{at, source}] = true
		}
	}
}

// hasHeld reports whether a column has surely had one of the job's strings at sources, and a value of the program's own.
func (m *columns) hasHeld(at column, sources []int) (copied, own bool) {
	copied = slices.ContainsFunc(sources, func(source int) bool { return m.held[columnSource{at, source}] })
	return copied, m.held[columnSource{at, ownValue}]
}

// choose reads a cell that is spelled like some of the job's strings, and is blank or reads as another type too.
func (m *columns) choose(at, role column, cells []cell, jobFields int) {
	c := &cells[at.index]
	sources := c.stringSources()
	copied, own := m.hasHeld(at, sources)
	copiedInRole, ownInRole := m.hasHeld(role, sources)
	switch {
	case copied && !own, copiedInRole && !ownInRole, c.isBlank() && !own && repeatsTheJob(cells, at.index, jobFields):
		c.field = tuple.Field{Kind: tuple.String, Data: c.text}
	case c.isBlank():
		c.doubt = fmt.Errorf("field %d is empty, which may be the job's blank field %d or a missing value; give --results to say which", at.index, sources[0])
	case ownInRole && !copiedInRole:
		c.field = guessField(c.text)
	case !own && (m.followsTheJob(at, c, sources) || speaksForItself(cells, at.index)):
	case own && !ownInRole && (m.followsTheJob(role, c, sources) || len(c.text) >= leastEmbedded && speaksForItself(cells, at.index)):
	default:
		c.hasTwoTypes = true
		c.doubt = fmt.Errorf("field %d, %.40s, may be the job's string in field %d or a value of type %s; give --results to say which",
			at.index, c.text, sources[0], guessField(c.text).Kind)
	}
}

// followsTheJob reports whether the column has had the same field of another job, with another text.
func (m *columns) followsTheJob(at column, c *cell, sources []int) (follows bool) {
	for _, source := range sources {
		key := columnSource{at, source}
		first, known := m.suspected[key]
		if !known && len(m.suspected) < at.mostFacts() {
			m.suspected[key] = string(c.text)
		}
		if known && first != string(c.text) {
			follows = true
			m.learn(at, source)
		}
	}
	return follows
}

// speaksForItself reports whether a line alone shows that one of its cells is the job's field. The line must have a value
// of the program's besides, and the cell must be all that names the job, or too long to be spelled alike by chance.
func speaksForItself(cells []cell, index int) bool {
	c := cells[index]
	var alike, echoed int
	for _, other := range cells[1:] {
		if len(other.echoes) == 0 {
			continue
		}
		echoed++
		if string(other.text) == string(c.text) {
			alike++
		}
	}
	if alike != len(c.echoes) || echoed == len(cells)-1 {
		return false
	}
	namesTheJob := func(other cell) bool {
		return len(other.echoes) == 0 && other.field.Kind == tuple.String && bytes.Contains(other.text, c.text)
	}
	isOnlyName := echoed == 1 && (index == 1 || cells[1].isRuled) && !slices.ContainsFunc(cells[1:], namesTheJob)
	return alike > 1 || isOnlyName || len(c.text) >= leastEmbedded
}

// repeatsTheJob reports whether a cell is among all of the job's values, side by side and in order, in a line that has a number of the program's too.
func repeatsTheJob(cells []cell, index, jobFields int) bool {
	if !slices.ContainsFunc(cells, func(c cell) bool { return len(c.echoes) == 0 && c.field.Kind.IsNumber() }) {
		return false
	}
	for start := 1; start <= index; start++ {
		next := start
		for next < len(cells) && slices.ContainsFunc(cells[next].echoes, func(e echo) bool { return e.position == next-start+1 }) {
			next++
		}
		if next-start == jobFields-1 {
			return index < next
		}
	}
	return false
}
