package values

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/valueref"
)

// The hash is wrong, so only a touch that comes before the hashing can save the file.
func TestATrimSparesAFileOnceItsHashingHasBegun(t *testing.T) {
	c := cache{folder: t.TempDir()}
	path := filepath.Join(c.folder, strings.Repeat("0", 64))
	require.NoError(t, os.WriteFile(path, []byte("pose"), 0o600))
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	require.Nil(t, c.openIfSound(path, valueref.Ref{Size: 4}))
	trim(c.folder, 0)
	require.FileExists(t, path)
}
