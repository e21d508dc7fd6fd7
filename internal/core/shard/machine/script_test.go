package machine

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// This file reads and plays the scripts of testdata/scripts, whose README has their language.
// script_steps_test.go has the steps, script_rig_test.go the shards, and script_show_test.go what a script can see of them.

// scriptFeatures says by which of a script's steps one can tell that it uses a feature.
var scriptFeatures = map[string]*regexp.Regexp{
	"tries":      regexp.MustCompile(`(?m)^(fail|die|expire|interrupt) `),
	"parking":    regexp.MustCompile(`=> .*parked`),
	"saves":      regexp.MustCompile(`(?m)^save `),
	"copies":     regexp.MustCompile(`(?m)^copy `),
	"groups":     regexp.MustCompile(`(?m)^group `),
	"delays":     regexp.MustCompile(` delay=`),
	"priorities": regexp.MustCompile(` priority=`),
	"moves":      regexp.MustCompile(`(?m)^move `),
	"caps":       regexp.MustCompile(`(?m)^cap `),
	"tags":       regexp.MustCompile(` tag=`),
	"values":     regexp.MustCompile(`(?m)^put `),
	"marks":      regexp.MustCompile(`(?m)^past `),
	"updates":    regexp.MustCompile(`(?m)^(set|add) | add=`),
	"takes":      regexp.MustCompile(`(?m)^take `),
	"cancels":    regexp.MustCompile(`(?m)^cancel `),
	"emptying":   regexp.MustCompile(`(?m)^empty `),
}

type script struct {
	name     string
	features []string
	steps    []step
}

// step is one line of a script.
type step struct {
	place, text, expected string
	verb                  string
	args                  []string
	options               map[string]string
}

func parseStep(place, line string) step {
	text, expected, isChecked := strings.Cut(line, "=>")
	if !isChecked {
		expected = "ok"
	}
	words := strings.Fields(text)
	s := step{place: place, text: strings.TrimSpace(text), expected: strings.TrimSpace(expected), verb: words[0], options: map[string]string{}}
	for _, word := range words[1:] {
		if name, value, isOption := strings.Cut(word, "="); isOption {
			s.options[name] = value
		} else {
			s.args = append(s.args, word)
		}
	}
	return s
}

// option returns "" if the step lacks it. A step must ask for each option that it has, so none can be misspelt.
func (s *step) option(name string) string {
	defer delete(s.options, name)
	return s.options[name]
}

func (s *step) number(name string) uint64 {
	if text := s.option(name); text != "" {
		return must(strconv.ParseUint(text, 10, 64))
	}
	return 0
}

func (s *step) is(name string) bool { return s.option(name) == "yes" }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func readScripts() (scripts []*script) {
	for _, path := range must(filepath.Glob("testdata/scripts/*.txt")) {
		for i, line := range strings.Split(string(must(os.ReadFile(path))), "\n") {
			switch heading, isHeading := strings.CutPrefix(line, "== "); {
			case isHeading:
				features, name, _ := strings.Cut(heading, ": ")
				scripts = append(scripts, &script{name: name, features: strings.Split(features, ", ")})
			case line != "" && line[0] != '#':
				last := scripts[len(scripts)-1]
				last.steps = append(last.steps, parseStep(fmt.Sprint(path, ":", i+1), line))
			}
		}
	}
	return scripts
}

// scriptVariants are ways to play a script that must change none of its outcomes, and nothing that the shards hold.
var scriptVariants = map[string]variant{
	"reopened after each step": {repeatsRequests: true, afterStep: func(r *scriptRig, _ int) {
		r.checkpoint()
		r.crash()
	}},
	"replayed from the log": {afterStep: func(r *scriptRig, step int) {
		switch step % 5 {
		case 1:
			r.checkpoint()
		case 4:
			r.crash()
		}
	}},
	"under a strict policy": {isStrict: true, repeatsRequests: true, afterStep: func(r *scriptRig, step int) {
		if step%6 == 3 {
			r.checkpoint()
			r.crash()
		}
	}},
}

func TestScripts(t *testing.T) {
	t.Parallel()
	scripts := readScripts()
	require.NotEmpty(t, scripts)
	for _, s := range scripts {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			var held []string
			var version uint32
			if first := s.steps[0]; first.verb == "version" {
				version = uint32(must(strconv.Atoi(first.args[0])))
			}
			plain := newScriptRig(t, variant{version: version})
			for _, step := range s.steps {
				require.Equal(t, step.expected, plain.play(step), "%s: %s", step.place, step.text)
				held = append(held, plain.describe())
			}
			for name, v := range scriptVariants {
				v.version = version
				r := newScriptRig(t, v)
				for i, step := range s.steps {
					require.Equal(t, step.expected, r.play(step), "%s: %s, %s", step.place, step.text, name)
					v.afterStep(r, i)
					require.Equal(t, held[i], r.describe(), "%s: after %s, %s", step.place, step.text, name)
				}
			}
		})
	}
}

func TestEachPairOfFeaturesHasAScript(t *testing.T) {
	scripts := readScripts()
	for _, s := range scripts {
		var text strings.Builder
		for _, step := range s.steps {
			fmt.Fprintln(&text, step.text, "=>", step.expected)
		}
		for _, feature := range s.features {
			require.Contains(t, scriptFeatures, feature, s.name)
			assert.True(t, scriptFeatures[feature].MatchString(text.String()), "%q does not use %s", s.name, feature)
		}
	}
	for a := range scriptFeatures {
		for b := range scriptFeatures {
			hasBoth := func(s *script) bool { return slices.Contains(s.features, a) && slices.Contains(s.features, b) }
			assert.True(t, a >= b || slices.ContainsFunc(scripts, hasBoth), "no script has both %s and %s", a, b)
		}
	}
}
