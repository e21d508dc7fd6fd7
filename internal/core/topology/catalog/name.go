package catalog

import "fmt"

// ClusterName is how the ID of a cluster or of a branch is shown.
func ClusterName(id uint64) string { return fmt.Sprintf("%016x", id) }
