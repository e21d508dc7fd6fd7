package clustertest

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
)

// failuresFolder is where failed tests leave their evidence, at the root of the checkout. Git ignores it.
const failuresFolder = "test-failures"

var goMod = sync.OnceValues(func() ([]byte, error) { return exec.Command("go", "env", "GOMOD").Output() })

var unsafeInNames = regexp.MustCompile(`[^\w.-]+`)

// KeepOnFailure copies the logs and records in dir to a new folder under test-failures if the test fails.
// Call it before starting whatever writes them, so that it runs after that has stopped.
func KeepOnFailure(t testing.TB, dir string) {
	t.Cleanup(func() {
		if !t.Failed() {
			return
		}
		if kept, err := keep(t.Name(), dir); err != nil {
			t.Errorf("keeping the logs in %s: %v", dir, err)
		} else {
			t.Logf("the logs are in %s", kept)
		}
	})
}

func keep(test, dir string) (kept string, err error) {
	module, err := goMod()
	if err != nil {
		return "", fmt.Errorf("go env: %w", err)
	}
	all := filepath.Join(filepath.Dir(strings.TrimSpace(string(module))), failuresFolder)
	if err := os.MkdirAll(all, 0o755); err != nil {
		return "", err
	}
	if kept, err = os.MkdirTemp(all, fmt.Sprintf("%.150s-", unsafeInNames.ReplaceAllString(test, "_"))); err != nil {
		return "", err
	}
	files, err := os.ReadDir(dir)
	for _, file := range files {
		if name := file.Name(); strings.HasSuffix(name, ".log") || strings.HasSuffix(name, ".tsv.gz") {
			err = errors.Join(err, copyFile(filepath.Join(dir, name), filepath.Join(kept, name)))
		}
	}
	return kept, err
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	target, err := os.Create(to)
	if err != nil {
		return errors.Join(err, source.Close())
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, source.Close(), target.Close())
}
