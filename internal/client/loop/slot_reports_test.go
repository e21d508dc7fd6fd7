package loop

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWorkersLastErrorEndsWithALineThatSaysSomething(t *testing.T) {
	require.Equal(t, "no GPU ... import torch", headAndTail("no GPU\n  File \"a.py\"\n    import torch\n    ~~~^^^^\n"))
	require.Equal(t, "exit status 9 ... no model", headAndTail("exit status 9\nloading\nno model\n"))
}
