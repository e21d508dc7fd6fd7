//go:build !linux

package place

func birth(string) int64 { return 0 }
