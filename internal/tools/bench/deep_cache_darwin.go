package bench

const canUncache = false

func uncache(string) {}
