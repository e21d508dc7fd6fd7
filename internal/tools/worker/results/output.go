package results

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// outputReader reads the results that a program printed for one job.
type outputReader struct {
	Spec
	plain  []echo
	quoted map[byte][]echo
	cuts   []cutField
	output []byte
}

// outputLine is a tuple, or cells with tabs between them.
type outputLine struct {
	number int
	result shardline.Tuple
	cells  []cell
	err    error
}

func (l *outputLine) hasTwoReadings() bool {
	_, has := errors.AsType[twoReadings](l.err)
	return has
}

// Read returns one result for each line that is not blank. The program got the fields of job, which include those of its reads.
func (s Spec) Read(job []tuple.Field, output []byte) (results []shardline.Tuple, err error) {
	r := outputReader{Spec: s, plain: plainEchoes(job), cuts: cutFields(job), output: output}
	if err := r.checkEnd(); err != nil {
		return nil, err
	}
	r.quoted = map[byte][]echo{'"': quotedEchoes(r.plain, '"', output), '\'': quotedEchoes(r.plain, '\'', output)}
	lines := r.readLines()
	for _, line := range lines {
		switch {
		case line.hasTwoReadings():
			return nil, fmt.Errorf("line %d of its output: %w %s", line.number, line.err, r.adviseShapes(lines))
		case line.err != nil:
			return nil, fmt.Errorf("line %d of its output: %w", line.number, line.err)
		}
		results = append(results, line.result)
	}
	return results, nil
}

// readLines returns the output's lines up to the first that has no reading at all.
func (r *outputReader) readLines() (lines []outputLine) {
	for output, next := r.output, (outputLine{}); len(output) > 0 && (next.err == nil || next.hasTwoReadings()); {
		next = outputLine{number: next.number + 1}
		line, rest, _ := bytes.Cut(output, []byte("\n"))
		line = bytes.TrimSpace(line)
		switch {
		case len(line) == 0:
			output = rest
			continue
		case (line[0] == '(' || line[0] == '[') && len(r.echoedCell(output)) == 0:
			next.result, output, next.err = r.readTuple(output)
		default:
			next.cells, output = r.cutCells(output)
			next.result, next.err = r.readCells(next.cells)
		}
		if next.err == nil {
			next.err = cmp.Or(r.checkNotCut(next.result), r.Rules.CheckResult(next.result))
		}
		lines = append(lines, next)
	}
	return lines
}

// readTuple reads the tuple on output's first line.
func (r *outputReader) readTuple(output []byte) (result shardline.Tuple, rest []byte, err error) {
	var line, bare []byte // bare is the line with a quote in place of each string
	for rest = output; len(rest) > 0 && rest[0] != '\n'; {
		bare = append(bare, rest[0])
		if echoes, isQuote := r.quoted[rest[0]]; isQuote {
			line, rest = requote(line, rest, echoes)
		} else {
			line, rest = append(line, rest[0]), rest[1:]
		}
	}
	if err := checkEscapes(line); err != nil {
		return nil, nil, err
	}
	encoded, err := notation.ParseTuple(nil, bytes.TrimSpace(line))
	if err != nil {
		return nil, nil, fmt.Errorf("%w (messages belong on standard error)", err)
	}
	result, err = r.accept(decode(encoded), doubtCommas(bare))
	return result, rest[min(1, len(rest)):], err
}

var (
	commaInNumber = regexp.MustCompile(`[(\[ ]-?\d+,\d+(?:[eE][-+]?\d+)?(?:, |\s*[)\]])`)
	emptyLast     = regexp.MustCompile(`,.*,\s*[)\]]\s*$`)
	decimalComma  = regexp.MustCompile(`^\s*[-+]?\d+,\d+(?:[eE][-+]?\d+)?\s*$`)
)

func errDecimalComma(number []byte) error {
	return fmt.Errorf("%s looks like a number with a decimal comma; print it with a point, as with LC_NUMERIC=C, or give --results if it is meant",
		bytes.Trim(number, "()[], "))
}

// doubtCommas finds the two slips that leave a tuple valid but change its length.
func doubtCommas(bare []byte) error {
	if number := commaInNumber.Find(bare); number != nil && bytes.Contains(bare, []byte(", ")) {
		return errDecimalComma(number)
	}
	if emptyLast.Match(bare) {
		return errors.New("its last field is empty")
	}
	return nil
}

// accept fits a result to the expected shapes. A result that they do not cover is refused if there is any doubt about it.
func (s Spec) accept(result shardline.Tuple, doubt error) (shardline.Tuple, error) {
	covered := false
	for _, pattern := range s.Shapes {
		if pattern.Matches(encode(result)) {
			return result, nil
		}
	}
	for _, pattern := range s.Shapes {
		widened := slices.Clone(result)
		for i, field := range pattern.Fields[:min(len(pattern.Fields), len(result))] {
			if whole, isInt := widened[i].(int64); isInt && field.Kind == tuple.Float {
				widened[i] = float64(whole)
			}
		}
		if pattern.Matches(encode(widened)) {
			return widened, nil
		}
		covered = covered || pattern.Fields[0].Accepts(&fieldsOf(result)[0])
	}
	// A rule names its own tuples, so they need no pattern.
	if covered || len(s.Shapes) > 0 && s.Rules.field(result) == 0 {
		return nil, fmt.Errorf("%.200s does not match --results", notation.Text(encode(result)))
	}
	return result, doubt
}
