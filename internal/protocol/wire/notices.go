package wire

// MergeNotice starts the first field of the tuples with which workers of release 0.3 agree on a sum's or best
// score's kind of number. They are not jobs, so the list of bags leaves them out.
const MergeNotice = "shardline-merge"
