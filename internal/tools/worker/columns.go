package worker

import (
	"fmt"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Between tabs, 6 may be the job's name "6" or a score, and nothing may be the job's blank note or a
// score that is missing. One line cannot tell. But a program fills a column in the same way for every
// job, so the lines that leave no doubt say how to read the others.

// mostColumnFacts bounds what a worker remembers of its program's columns.
const mostColumnFacts = 1 << 16

// columns remembers how a program has filled the columns of its tab-separated lines. It is safe for concurrent use.
type columns struct {
	mu sync.Mutex
	// held has the sources that a column has surely had.
	held map[columnSource]bool
	// suspected has the first text that a column may have had from a source.
	suspected map[columnSource]string
}

type column struct {
	name         string
	width, index int
}

// columnSource is a column with the position of one of the job's strings, or with ownValue.
type columnSource struct {
	column
	source int
}

// ownValue is the source of a number, a bool or bytes.
const ownValue = -1

// settle learns from a line, and gives each of its cells that has two readings the right one, or a doubt.
func (m *columns) settle(cells []cell) {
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
		c := &cells[at.index]
		switch sources := c.stringSources(); {
		case len(sources) == 0 && c.field.Kind != tuple.String:
			m.learn(at, ownValue)
		case len(sources) > 0 && !c.isBlank() && guessField(c.text).Kind == tuple.String:
			m.learn(at, sources...)
		case len(sources) > 0:
			m.choose(at, cells, sources)
		}
	}
}

func (m *columns) learn(at column, sources ...int) {
	for _, source := range sources {
		if len(m.held) < mostColumnFacts {
			m.held[columnSource{at, source}] = true
		}
	}
}

// choose reads a cell that is spelled like the job's strings at sources, and is blank or reads as another type too.
func (m *columns) choose(at column, cells []cell, sources []int) {
	c := &cells[at.index]
	copied := slices.ContainsFunc(sources, func(source int) bool { return m.held[columnSource{at, source}] })
	switch own := m.held[columnSource{at, ownValue}]; {
	case copied && !own:
		c.field = tuple.Field{Kind: tuple.String, Data: c.text}
	case c.isBlank():
		c.doubt = fmt.Errorf("field %d is empty, which may be the job's blank field %d or a missing value; give --results to say which", at.index, sources[0])
	case own && !copied:
		c.field = guessField(c.text)
	case !own && (m.followsTheJob(at, c, sources) || speaksForItself(cells, at.index)):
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
		if !known && len(m.suspected) < mostColumnFacts {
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
	return alike > 1 || echoed == 1 && (index == 1 || cells[1].isRuled) || len(c.text) >= leastEmbedded
}
