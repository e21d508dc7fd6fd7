package server

func preferHugePages(int64) {}
