package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheBestSourceHasEveryEntryThatAnotherHasCommitted(t *testing.T) {
	// The leader of term 4 committed the entry of term 2, and was lost with all that had an entry of its own term.
	committed := Holding{Node: 1, Ends: []termEnd{{2, 20}}}
	overwritten := Holding{Node: 2, Ends: []termEnd{{1, 19}, {3, 25}}}
	require.Equal(t, []Holding{committed}, BestSources([]Holding{overwritten, committed}))

	longer := Holding{Node: 3, Ends: []termEnd{{1, 18}, {1, 19}, {2, 21}}}
	stateless := Holding{Node: 4, Ends: []termEnd{{4, 30}}, Stateless: true}
	require.Equal(t, []Holding{longer}, BestSources([]Holding{overwritten, committed, longer, stateless}))
}
