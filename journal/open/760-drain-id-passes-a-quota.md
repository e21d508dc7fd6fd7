# 760. A request ID like a drain's passes a quota

- **How it shows.** Five outs of 900 KB with the IDs `drain/a/0` to `drain/a/4` all entered a space with a quota of 100 KB. Any token that may write can do that.
- **Cause.** A quota must not refuse the tuples that a drain puts back, and `isExemptFromQuota` knows those only by their request ID, which the client chooses.
- **Why it is not fixed.** The leader would have to see the take's record, which may be on another shard. A stricter form of the name would stop only accidents.
- **A job can do the same,** by design: a quota refuses neither its results nor its values. So a quota guards against mistakes, and not against a token that means to fill the disk.
