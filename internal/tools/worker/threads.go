package worker

import (
	"fmt"
	"os"
)

// threadVariables bound the threads of OpenMP and of Apple's BLAS. OpenBLAS, MKL, BLIS and PyTorch obey the first too.
// Their own variables are left unset, since those would overrule a user or a script that sets only OpenMP's.
var threadVariables = []string{"OMP_NUM_THREADS", "VECLIB_MAXIMUM_THREADS"}

// threadEnv gives each slot its share of the cores, where the user has not chosen a number.
func threadEnv(cores, slots int) (env []string) {
	for _, name := range threadVariables {
		if os.Getenv(name) == "" {
			env = append(env, fmt.Sprint(name, "=", max(cores/slots, 1)))
		}
	}
	return env
}
