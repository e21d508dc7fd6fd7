package planted

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/shardline/shardline/internal/verify/faultcheck"
)

// goTest is a test of the project, and words of the failure that it must report.
type goTest struct{ pkg, name, says string }

func (t goTest) catch(ctx context.Context, overlay string) (violation string, err error) {
	test := exec.CommandContext(ctx, "go", "test", "-overlay", overlay, "-run", "^"+t.name+"$", t.pkg)
	test.Env = append(os.Environ(), faultcheck.OverlayVariable+"="+overlay)
	return expectFailure(test, t.name, t.says)
}

// expectFailure runs the named test, and returns the line in which it says what it must.
func expectFailure(test *exec.Cmd, name, says string) (violation string, err error) {
	output, err := test.CombinedOutput()
	for line := range strings.Lines(string(output)) {
		if err != nil && strings.Contains(line, says) {
			return strings.TrimSpace(line), nil
		}
	}
	return "", errors.Join(fmt.Errorf("%s did not fail with %q:\n%s", name, says, output), err)
}
