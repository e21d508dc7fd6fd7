package planted

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
)

// goTest is a test of the project, and words of the failure that it must report.
type goTest struct{ pkg, name, says string }

func (t goTest) catch(ctx context.Context, overlay string) (violation string, err error) {
	output, err := exec.CommandContext(ctx, "go", "test", "-overlay", overlay, "-run", "^"+t.name+"$", t.pkg).CombinedOutput()
	for line := range strings.Lines(string(output)) {
		if err != nil && strings.Contains(line, t.says) {
			return strings.TrimSpace(line), nil
		}
	}
	return "", errors.Join(fmt.Errorf("%s did not fail with %q:\n%s", t.name, t.says, output), err)
}
