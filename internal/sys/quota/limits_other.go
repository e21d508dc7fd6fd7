//go:build !linux

package quota

func limits(string) []limit { return nil }
