package sim

import (
	"fmt"
	"os"
	"testing"
)

// onSeveralSeeds is for a test whose outcome depends on where the shards happen to be led.
func onSeveralSeeds(t *testing.T, name string, test func(t *testing.T, seed uint64)) {
	for seed := uint64(1); seed <= 8; seed++ {
		t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) { test(t, seed) })
	}
}

// expectedFailure reports a miss that is one of the README's known issues. Only STRICT=1, which that bug's case sets, fails the test.
func expectedFailure(t *testing.T, bug int, miss string) {
	if os.Getenv("STRICT") != "" {
		t.Errorf("open bug %d: %s", bug, miss)
	} else {
		t.Logf("open bug %d: %s", bug, miss)
	}
}
