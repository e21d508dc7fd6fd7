package results

import (
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// mostAdvised bounds the shapes that an error offers.
const mostAdvised = 8

// twoReadings is the doubt about a cell that may or may not be one of the job's strings. The flags that declare a reading complete its text.
type twoReadings string

func (t twoReadings) Error() string { return string(t) }

// adviseShapes returns the flags that give each of a job's lines its likeliest reading, quoted for a shell.
// The first --results refuses all other shapes, so they cover the lines that are not in doubt too.
func (r *outputReader) adviseShapes(lines []outputLine) string {
	var flags []string
	for _, line := range lines {
		var fields []tuple.Field
		switch {
		case line.hasTwoReadings():
			for _, c := range line.cells {
				fields = append(fields, c.field)
			}
			if len(line.result) > len(fields) { // a pattern has given the name
				fields = slices.Insert(fields, 0, fieldsOf(line.result)[0])
			}
		case line.err == nil && len(r.Shapes) == 0 && r.Rules.field(line.result) == 0:
			fields = fieldsOf(line.result)
		default:
			continue
		}
		for i := range fields {
			if i > 0 || len(line.cells) == len(fields) && line.cells[0].repeatsValue() {
				fields[i] = tuple.Field{Kind: fields[i].Kind, Wild: true}
			}
		}
		flag := "--results '" + strings.ReplaceAll(notation.Text(tuple.AppendFields(nil, fields)), "'", `'\''`) + "'"
		if len(flags) < mostAdvised && !slices.Contains(flags, flag) {
			flags = append(flags, flag)
		}
	}
	return strings.Join(flags, " ")
}
