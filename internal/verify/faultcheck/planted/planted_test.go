package planted

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryBugCanStillBePlanted(t *testing.T) {
	t.Chdir("../../../..")
	for _, bug := range Bugs {
		t.Run(bug.Name, func(t *testing.T) {
			_, err := bug.writeOverlay(t.TempDir())
			require.NoError(t, err)
		})
	}
}
