package planted

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const (
	pythonClient = "clients/python"
	pythonSource = pythonClient + "/src"
)

// pytest is a test of the Python client, and words of the failure that it must report.
type pytest struct{ name, says string }

// catchInPython runs a test of the Python client on an edited copy of its source.
func (b Bug) catchInPython(ctx context.Context, dir string) (violation string, err error) {
	source, err := filepath.Abs(filepath.Join(dir, "python"))
	if err != nil {
		return "", err
	}
	if err := os.CopyFS(source, os.DirFS(pythonSource)); err != nil {
		return "", err
	}
	edited, err := b.writeEdits(dir)
	if err != nil {
		return "", err
	}
	for file, changed := range edited {
		if err := os.Rename(changed, filepath.Join(source, strings.TrimPrefix(file, pythonSource))); err != nil {
			return "", err
		}
	}
	command := exec.CommandContext(ctx, "make", "-C", pythonClient, "test")
	command.Env = append(os.Environ(), "PYTHONPATH="+source, "PYTEST_ADDOPTS=-k "+b.pytest.name)
	return expectFailure(command, b.pytest.name, "AssertionError: "+b.pytest.says)
}
