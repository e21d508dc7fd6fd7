package sim

import (
	"fmt"
	"testing"
)

// onSeveralSeeds is for a test whose outcome depends on where the shards happen to be led.
func onSeveralSeeds(t *testing.T, name string, test func(t *testing.T, seed uint64)) {
	for seed := uint64(1); seed <= 8; seed++ {
		t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) { test(t, seed) })
	}
}
