package leader

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATakeoverIsTakenBackOnlyOnceTheOtherGatewayHasCalledTheWorkerDead(t *testing.T) {
	own, other := holder{gateway: 1}, holder{gateway: 2}
	require.True(t, (&whereabouts{holders: []holder{own}, calledDead: true}).isLeftWith(1))
	require.False(t, (&whereabouts{holders: []holder{own}}).isLeftWith(1), "a new leader may not know the other")
	require.False(t, (&whereabouts{holders: []holder{own, other}, calledDead: true}).isLeftWith(1))
	require.False(t, (&whereabouts{holders: []holder{other}, calledDead: true}).isLeftWith(1))
}
