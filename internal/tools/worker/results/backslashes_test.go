package results

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestALineBreakBetweenMoleculesIsNoAtom(t *testing.T) {
	for _, text := range []string{
		`CC=C\nc1ccccc1`, `C/C=C/C=N\nn1ccccc1`, `c1ccccc1C=C\no1cccc1\nCC=C\n[Na+]`, `CCO mol1\n[13CH3]C=C\nc1ccccc1`, `C%10CC%10=C\ns1cccc1`,
	} {
		assert.NoError(t, checkEscapes([]byte(`["made", 1, "`+text+`"]`)), text)
	}
	for _, text := range []string{`C/N=c1\ncccn1C`, `C/N=c%11\n[nH]cc%11`, `CC=C\nc1ccccc1\nC/C=C\n1cccc1`} {
		assert.Error(t, checkEscapes([]byte(`["made", 1, "`+text+`"]`)), text)
	}
}
