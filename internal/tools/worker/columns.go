package worker

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/client/health"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Between tabs, 6 may be the job's name "6" or a score, and nothing may be the job's blank note or a
// score that is missing. One line cannot tell. But a program fills a place in the same way for every
// job, so such a cell is read by what its place has held for other jobs, and otherwise fails the try.

// mostPlaces bounds what a worker remembers. Roles may use half.
const mostPlaces = 1 << 16

// mostHandBacks bounds the doubts that cost no try, since a program may make a new place in every run.
const mostHandBacks = 8

// fileName matches the text that differs from job to job without saying anything about its line.
var fileName = regexp.MustCompile(`[/\d].*\.\w+$`)

// columns remembers how a program has filled its tab-separated lines. It is safe for concurrent use.
type columns struct {
	mu     sync.Mutex
	places map[place]*history
	// handBacks counts the jobs that have had a doubt which the next job may settle.
	handBacks int
	// misread names the first job whose result a later line has put in doubt.
	misread error
}

// place is a column of all lines with one name and width or, if line is set, one role of that column.
// A program that prints one property a line fills a column in several ways, but each role in one.
type place struct {
	name         string
	width, index int
	// labels sums up the program's own words in the other cells. The job has so many lines with them, and this is one, from 1.
	labels      uint64
	line, lines int
}

// history is what a place has held.
type history struct {
	// numbers is set by a number, a bool or bytes that is no string of the job, and words by such text.
	numbers, words bool
	// isShared is set if one job has had several lines in it.
	isShared bool
	// matches are by the position of a job's string.
	matches map[int]*match
	// trusted and trustedBlank are the first jobs whose digits, and whose empty cell, were stored as their field on less than proof.
	trusted, trustedBlank string
}

// match is how a place has agreed with one of the jobs' strings.
type match struct {
	// isProven is set by text that can only be a string.
	isProven bool
	// digits is the first text that reads as another type too, and varies is set by a different one.
	digits string
	varies bool
	// blankJob is the first job for which both were empty, and staysBlank is set by another.
	blankJob   uint64
	staysBlank bool
	// isAlone is set once no field of another type was spelled the same.
	isAlone bool
}

// placedCell is a cell with the histories of its column and its role.
type placedCell struct {
	*cell
	line         []cell
	index        int
	column, role *history
	// isNews is set if the cell is the first of its kind in its place, so that another job may well settle it.
	isNews bool
}

// settle learns from a job's lines, and gives each cell that has two readings the right one, or a doubt.
// The caller calls stored if it accepts those readings.
func (m *columns) settle(lines [][]cell, job jobFacts) (stored func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	cells := m.place(lines)
	for i := range cells {
		c := &cells[i]
		m.checkTrust(c, c.role)
		if !c.column.isShared {
			m.checkTrust(c, c.column)
		}
		isNewToColumn, isNewToRole := c.column.learn(c.cell, job), c.role.learn(c.cell, job)
		c.isNews = m.handBacks < mostHandBacks && (isNewToColumn || isNewToRole && c.column.isShared)
	}
	var trusted []placedCell
	for _, c := range cells {
		if c.hasTwoReadings() && c.choose(job) {
			trusted = append(trusted, c)
		}
	}
	if slices.ContainsFunc(cells, func(c placedCell) bool { return c.isNews && c.doubt != nil }) {
		m.handBacks++
	}
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		for _, c := range trusted {
			c.column.trust(c.cell, job)
			c.role.trust(c.cell, job)
		}
	}
}

// place finds the histories of a job's cells.
func (m *columns) place(lines [][]cell) (cells []placedCell) {
	var roles []place
	counts := map[place]int{}
	for _, line := range lines {
		at, all := place{width: len(line)}, uint64(0)
		if first := line[0]; first.field.Kind == tuple.String && !first.repeatsValue() {
			at.name = fmt.Sprintf("%.64s", first.text)
		}
		labels := make([]uint64, len(line))
		for i, c := range line {
			if i > 0 && c.isOwnWord() && !fileName.Match(c.text) {
				labels[i] = xxhash.Sum64(c.text) * uint64(2*i+1)
				all += labels[i]
			}
		}
		for at.index = range line {
			role, column := at, m.historyOf(at, mostPlaces)
			counts[at]++
			column.isShared = column.isShared || counts[at] > 1
			role.labels, role.lines = all-labels[at.index], 1
			counts[role]++
			role.line = counts[role]
			cells, roles = append(cells, placedCell{cell: &line[at.index], line: line, index: at.index, column: column}), append(roles, role)
		}
	}
	for i, role := range roles {
		anyLine := role
		anyLine.line = 0
		role.lines = counts[anyLine]
		cells[i].role = m.historyOf(role, mostPlaces/2)
	}
	return cells
}

// historyOf returns one that is not kept if there are too many.
func (m *columns) historyOf(at place, most int) *history {
	if m.places == nil {
		m.places = map[place]*history{}
	}
	h := m.places[at]
	if h == nil {
		if h = (&history{}); len(m.places) < most {
			m.places[at] = h
		}
	}
	return h
}

// learn reports whether the cell has two readings, and is the first such that may yet prove to be the job's field.
func (h *history) learn(c *cell, job jobFacts) (isNews bool) {
	sources := c.stringSources()
	if len(sources) == 0 {
		h.numbers, h.words = h.numbers || c.field.Kind != tuple.String, h.words || c.isOwnWord()
		return false
	}
	if h.matches == nil {
		h.matches = map[int]*match{}
	}
	for _, source := range sources {
		seen := h.matches[source]
		if seen == nil {
			seen = &match{}
			h.matches[source] = seen
		}
		seen.isAlone = seen.isAlone || len(sources) == len(c.echoes)
		switch {
		case !c.hasTwoReadings():
			seen.isProven = true
		case h.numbers: // among scores, a second match is chance too
		case c.isBlank() && seen.blankJob == 0:
			seen.blankJob, isNews = job.hash, true
		case c.isBlank():
			seen.staysBlank = seen.staysBlank || seen.blankJob != job.hash
		case seen.digits == "":
			seen.digits, isNews = string(c.text), true
		default:
			seen.varies = seen.varies || seen.digits != string(c.text)
		}
	}
	return isNews
}

func (h *history) has(c *cell, test func(*match) bool) bool {
	return slices.ContainsFunc(c.stringSources(), func(source int) bool { return test(h.matches[source]) })
}

func isProven(m *match) bool { return m.isProven }

// choose reads a cell that has two readings, and reports whether it took it for the job's field without proof.
func (c *placedCell) choose(job jobFacts) (isTrusted bool) {
	for _, h := range []*history{c.column, c.role} {
		switch {
		case h.numbers:
		case h.has(c.cell, isProven):
			c.field = tuple.Field{Kind: tuple.String, Data: c.text}
			return false
		case h.has(c.cell, func(m *match) bool { return m.varies }), (h == c.column || c.column.isShared) && c.isLikelyField(h, job):
			if h.has(c.cell, func(m *match) bool { return m.isAlone }) { // otherwise such fields are taken in the job's order
				c.field = tuple.Field{Kind: tuple.String, Data: c.text}
			}
			return true
		}
	}
	advice := errors.New("give --results to say which")
	if c.isNews {
		advice = health.TooSoon{Cause: advice}
	}
	switch source := c.stringSources()[0]; {
	case c.isBlank():
		c.doubt = fmt.Errorf("field %d is empty, which may be the job's blank field %d or a missing value; %w", c.index, source, advice)
	case c.role.numbers && !c.isLong() && !c.role.has(c.cell, func(m *match) bool { return m.isProven || m.varies }):
		c.field = guessField(c.text)
	default:
		c.hasTwoTypes = true
		c.doubt = fmt.Errorf("field %d, %.40s, may be the job's string in field %d or a value of type %s; %w",
			c.index, c.text, source, guessField(c.text).Kind, advice)
	}
	return false
}

// isLong reports whether the cell is spelled only like strings of the job, and too long to be so by chance.
func (c *placedCell) isLong() bool {
	return len(c.text) >= leastEmbedded && len(c.stringSources()) == len(c.echoes)
}

// isLikelyField covers the scripts for which proof may never come: a campaign of one job, and a field that is always blank.
func (c *placedCell) isLikelyField(h *history, job jobFacts) bool {
	saysMore := slices.ContainsFunc(c.line[1:], func(other cell) bool { return !other.isBlank() && isSpare(&other, c.line) })
	switch {
	case !saysMore, isSpare(c.cell, c.line):
		return false
	case c.isBlank():
		return !h.words && h.has(c.cell, func(m *match) bool { return m.staysBlank }) && repeatsTheJob(c.line, job)
	default:
		return c.isLong()
	}
}

// isSpare reports whether a line has a cell's text more often than the job has.
func isSpare(c *cell, line []cell) bool {
	alike := 0
	for _, other := range line {
		if bytes.Equal(other.text, c.text) {
			alike++
		}
	}
	return alike > len(c.echoes)
}

// repeatsTheJob reports whether a line has a cell for each of the job's values that fits one, in any order.
func repeatsTheJob(line []cell, job jobFacts) bool {
	repeated := map[int]bool{}
	for _, c := range line[1:] {
		if i := slices.IndexFunc(c.echoes, func(e echo) bool {
			return e.position > 0 && e.position < job.fields && fitsACell(e.field) && !repeated[e.position]
		}); i >= 0 {
			repeated[c.echoes[i].position] = true
		}
	}
	return len(repeated) == job.printable
}

func (h *history) trust(c *cell, job jobFacts) {
	first := &h.trusted
	if c.isBlank() {
		first = &h.trustedBlank
	}
	if *first == "" && c.field.Kind == tuple.String {
		*first = fmt.Sprintf("%.200s", notation.Text(job.encoded))
	}
}

// checkTrust notices a cell which shows that its place does not hold the job's field after all.
func (m *columns) checkTrust(c *placedCell, h *history) {
	job := h.trustedBlank
	switch {
	case m.misread != nil, len(c.stringSources()) > 0, c.isBlank():
		return
	case job == "" && c.field.Kind != tuple.String:
		job = h.trusted
	}
	for _, seen := range h.matches {
		if seen.isProven {
			return
		}
	}
	if job != "" {
		m.misread = fmt.Errorf("field %d of the program's lines was stored as a field of the job, from %s on, but it has since held %.40q; "+
			"check those results, and give --results", c.index, job, c.text)
	}
}

// failure returns an error if stored results have turned out to be in doubt.
func (m *columns) failure() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.misread
}
