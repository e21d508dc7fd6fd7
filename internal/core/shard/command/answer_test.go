package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAnAnswersHeadAndTuplesDecodeAsTheAnswer(t *testing.T) {
	outcome := Outcome{Status: Done, Count: 2, Tuples: []byte{0x91, 1, 0x91, 2}, Secret: 7, Notes: []wire.Note{{Index: 1, Failures: 2}}}
	for _, sent := range []Answer{{Outcome: outcome}, {Outcome: outcome, Stock: 9, Cursor: []byte{1}, Others: []Outcome{outcome}}} {
		var got Answer
		rest, err := got.UnmarshalMsg(append(sent.AppendHead(nil), outcome.Tuples...))
		require.NoError(t, err)
		require.Empty(t, rest)
		require.Equal(t, sent, got)
	}
}
