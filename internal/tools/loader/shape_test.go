package loader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/tools/bulk"
)

func previewTwo(t *testing.T, first, second string) (tuples string, err error) {
	l := newLab(t, bulk.Space{})
	_, err = Preview(t.Context(), []string{l.save("a.csv", first), l.save("b.csv", second)}, Options{As: "job"}, func(encoded []byte) error {
		tuples += notation.Text(encoded)
		return nil
	})
	return tuples, err
}

func TestColumnsThatDifferInCaseLineUp(t *testing.T) {
	tuples, err := previewTwo(t, "id,logP,LogP\n1,2,3\n", "ID,LogP,logP\n4,6,5\n")
	require.NoError(t, err)
	require.Equal(t, `("job", 1, 2, 3)("job", 4, 5, 6)`, tuples)
}

func TestFilesWithoutHeadersMustFillTheSameColumns(t *testing.T) {
	_, err := previewTwo(t, "1,,5.0\n", "2,3.0,\n")
	require.ErrorContains(t, err, "whether column 2 is empty")
	tuples, err := previewTwo(t, "1,5.0\n", "2,3.0,\n")
	require.NoError(t, err)
	require.Equal(t, `("job", 1, 5.0)("job", 2, 3.0)`, tuples)
}
