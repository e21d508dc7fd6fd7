package results

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A program gets its job's fields as they are, but a string in a tuple is read with escapes.
// A script that prints "$3" would so turn C/C=C\n1cccc1 into two lines. The worker knows
// what it passed, so it recognises a field in the output, escaped or not.

// leastEmbedded is the length from which a field is recognised inside a longer string too.
// A shorter one could be part of an escape that the script wrote.
const leastEmbedded = 4

// echo is one way in which a script may print a field of its job.
type echo struct {
	printed  string
	field    tuple.Field
	position int
}

// plainEchoes returns each field as it was passed, and as the echo of /bin/sh may print it. The longest come first.
func plainEchoes(job []tuple.Field) (echoes []echo) {
	for i, field := range job {
		echoes = append(echoes, echo{string(notation.AppendPlain(nil, &field)), field, i})
	}
	for _, e := range echoes {
		if printed := afterShellEcho(e.printed); printed != e.printed {
			echoes = append(echoes, echo{printed, e.field, e.position})
		}
	}
	return longestFirst(echoes)
}

// quotedEchoes returns the ways in which the fields that need escapes may appear between these quotes in output.
func quotedEchoes(plain []echo, quote byte, output []byte) (echoes []echo) {
	for _, e := range plain {
		if bytes.ContainsAny(e.field.Data, "\\\n"+string(quote)) && e.field.Kind == tuple.String {
			echoes = append(echoes, e)
		}
	}
	var escaped []echo
	allEscaped := true
	for _, e := range echoes {
		printed := escape(e.field.Data, quote)
		escaped = append(escaped, echo{printed, e.field, e.position})
		allEscaped = allEscaped && bytes.Contains(output, []byte(printed))
	}
	// One field may be another with escapes. Then the script's habit decides.
	if allEscaped {
		return longestFirst(append(escaped, echoes...))
	}
	return longestFirst(append(echoes, escaped...))
}

func longestFirst(echoes []echo) []echo {
	slices.SortStableFunc(echoes, func(a, b echo) int { return cmp.Compare(len(b.printed), len(a.printed)) })
	return echoes
}

func escape(text []byte, quote byte) string {
	return strings.NewReplacer(`\`, `\\`, string(quote), `\`+string(quote)).Replace(string(text))
}

// requote copies the quoted string that text starts with, escaping the job's fields in it.
// It stops at the end of the line if the string is not closed.
func requote(dst, text []byte, echoes []echo) (line, rest []byte) {
	quote := text[0]
	dst, text = append(dst, quote), text[1:]
	for atStart := true; len(text) > 0; atStart = false {
		found := slices.IndexFunc(echoes, func(e echo) bool { return e.standsAt(text, quote, atStart) })
		size := 1
		switch {
		case found >= 0:
			dst, text = append(dst, escape(echoes[found].field.Data, quote)...), text[len(echoes[found].printed):]
			continue
		case text[0] == quote:
			return append(dst, quote), text[1:]
		case text[0] == '\n':
			return dst, text
		case text[0] == '\\':
			size = min(2, len(text))
		}
		dst, text = append(dst, text[:size]...), text[size:]
	}
	return dst, text
}

// standsAt reports whether the text inside a string goes on with e.
func (e echo) standsAt(text []byte, quote byte, atStart bool) bool {
	after, found := cutPrefix(text, e.printed)
	if !found {
		return false
	}
	if len(e.printed) >= leastEmbedded && e.printed[0] != quote && e.printed[len(e.printed)-1] != quote {
		return true
	}
	after, closed := cutPrefix(after, string(quote))
	after = bytes.TrimLeft(after, " ")
	return atStart && closed && len(after) > 0 && strings.IndexByte(",)]", after[0]) >= 0
}

func cutPrefix(text []byte, prefix string) (after []byte, found bool) {
	if len(text) < len(prefix) || string(text[:len(prefix)]) != prefix {
		return text, false
	}
	return text[len(prefix):], true
}

var shellEscape = regexp.MustCompile(`\\(0[0-7]{0,3}|[1-7][0-7]{0,2}|[abefnrtv\\])`)

// afterShellEcho returns what the echo of dash, and of other shells that follow POSIX, prints for text.
func afterShellEcho(text string) string {
	return shellEscape.ReplaceAllStringFunc(text, func(escape string) string {
		if code, err := strconv.ParseUint(escape[1:], 8, 16); err == nil {
			return string([]byte{byte(code)})
		}
		return string("\a\b\x1b\f\n\r\t\v\\"[strings.IndexByte(`abefnrtv\`, escape[1])])
	})
}
