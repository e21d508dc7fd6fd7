package limits

import (
	"fmt"
	"go/ast"
	"go/build"
	"go/constant"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// documented matches a row of docs/reference/limits.md: | what | value | `Constant` |.
var documented = regexp.MustCompile("(?m)^\\|.*\\| ([^|]+) \\| `(\\w+)` \\|$")

func TestTheManualListsEveryLimit(t *testing.T) {
	// A test that is built with -trimpath does not know where the standard library's source is.
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	build.Default.GOROOT = strings.TrimSpace(string(goRoot))
	files := token.NewFileSet()
	source, err := parser.ParseFile(files, "limits.go", nil, 0)
	require.NoError(t, err)
	pkg, err := (&types.Config{Importer: importer.ForCompiler(files, "source", nil)}).Check("limits", files, []*ast.File{source}, nil)
	require.NoError(t, err)
	want := map[string]string{}
	for _, name := range pkg.Scope().Names() {
		if c, ok := pkg.Scope().Lookup(name).(*types.Const); ok && c.Exported() {
			want[name] = describe(c)
		}
	}
	page, err := os.ReadFile("../../../docs/reference/limits.md")
	require.NoError(t, err)
	got := map[string]string{}
	for _, row := range documented.FindAllStringSubmatch(string(page), -1) {
		got[row[2]] = strings.ReplaceAll(row[1], ",", "")
	}
	assert.Equal(t, want, got)
}

type unit struct {
	size int64
	name string
}

// describe writes a value in the largest unit that divides it.
func describe(c *types.Const) string {
	n, _ := constant.Int64Val(c.Val())
	var units []unit
	switch {
	case c.Type().String() == "time.Duration":
		units = []unit{{int64(time.Hour), "h"}, {int64(time.Minute), "min"}, {int64(time.Second), "s"}, {int64(time.Millisecond), "ms"}}
	case strings.HasSuffix(c.Name(), "Bytes"):
		units = []unit{{1 << 30, "GiB"}, {1 << 20, "MiB"}, {1 << 10, "KiB"}, {1, "bytes"}}
	}
	for _, u := range units {
		if n%u.size == 0 {
			return fmt.Sprint(n/u.size, " ", u.name)
		}
	}
	return fmt.Sprint(n)
}
