//go:build !linux && !darwin

package gate

// peerUser knows nobody here, where only the library runs.
func peerUser(int) int { return -1 }
