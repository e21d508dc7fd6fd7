// Package planted shows that the fault check can fail. It builds the product with one
// bug at a time, through `go build -overlay`, and expects the check to report it.
package planted

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/verify/faultcheck"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// Bug is a change to the product's source, and the run that should expose it.
type Bug struct {
	Name  string
	edits []edit
	// faults are those that matter to the bug. Leaving out the rest only saves time.
	faults string
	// flags are further flags of the check.
	flags []string
	// breaks are the promises of which one must be reported. Any other failure, such as
	// a node that does not start, would prove nothing.
	breaks []verdict.Promise
	// test, if set, must fail in place of the check. It is for a bug that the check's faults do not reach.
	test goTest
	// pytest does the same for a bug in the Python client.
	pytest pytest
}

// edit replaces text that occurs exactly once in a file.
type edit struct{ file, old, new string }

// Catch runs the check against the bug in the empty folder dir, from the root of the
// checkout, and returns the violation that gave the bug away.
func (b Bug) Catch(ctx context.Context, dir string) (violation string, err error) {
	if b.pytest.name != "" {
		return b.catchInPython(ctx, dir)
	}
	overlay, err := b.writeOverlay(dir)
	if err != nil {
		return "", err
	}
	if b.test.name != "" {
		return b.test.catch(ctx, overlay)
	}
	node, err := faultcheck.Build(ctx, dir, faultcheck.NodeProgram, "-overlay", overlay)
	if err != nil {
		return "", err
	}
	check, err := faultcheck.Build(ctx, dir, "cmd/faultcheck", "-overlay", overlay) // for bugs in the library
	if err != nil {
		return "", err
	}
	args := []string{"--node-binary", node, "--dir", filepath.Join(dir, "run"), "--faults", b.faults, "--duration=2m", "--jobs=300"}
	output, err := exec.CommandContext(ctx, check, append(args, b.flags...)...).CombinedOutput()
	for line := range strings.Lines(string(output)) {
		if slices.ContainsFunc(b.breaks, func(p verdict.Promise) bool { return strings.Contains(line, "BROKEN "+string(p)+":") }) {
			return strings.TrimSpace(line), nil
		}
	}
	return "", errors.Join(fmt.Errorf("the check reported none of %v; see %s", b.breaks, dir), err)
}

// writeEdits returns, for each edited file, the path of its changed copy in dir.
func (b Bug) writeEdits(dir string) (map[string]string, error) {
	replace := map[string]string{}
	for _, e := range b.edits {
		source, changed := e.file, filepath.Join(dir, strings.ReplaceAll(e.file, "/", "_"))
		if replace[e.file] != "" {
			source = changed
		}
		content, err := os.ReadFile(source)
		if err != nil {
			return nil, err
		}
		if n := bytes.Count(content, []byte(e.old)); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times, not once; plant the bug anew", e.file, e.old, n)
		}
		if err := os.WriteFile(changed, bytes.Replace(content, []byte(e.old), []byte(e.new), 1), 0o600); err != nil {
			return nil, err
		}
		replace[e.file] = changed
	}
	return replace, nil
}

func (b Bug) writeOverlay(dir string) (path string, err error) {
	replace, err := b.writeEdits(dir)
	if err != nil {
		return "", err
	}
	absolute := map[string]string{} // for builds in other folders
	for file, changed := range replace {
		if file, err = filepath.Abs(file); err != nil {
			return "", err
		}
		absolute[file] = changed
	}
	overlay, err := json.Marshal(map[string]any{"Replace": absolute})
	path = filepath.Join(dir, "overlay.json")
	return path, errors.Join(err, os.WriteFile(path, overlay, 0o600))
}
