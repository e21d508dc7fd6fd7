# 2363. An HTTP `cancel` that was given up removes later jobs

- **How it shows.** A `cancel` without a cursor waits at a frozen node, and its hang-up does not arrive. Its caller repeats it elsewhere, and writes new jobs. At the thaw, it removes a batch of those.
- **Cause.** Nothing in the request says which tuples its caller meant.
- **What is left.** The request with `"cursor": ""` changes nothing, so a cursor that held each bag's tail could bound every later step. `cancel` would then have to require a cursor.
