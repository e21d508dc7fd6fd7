# 58. A claim that reused a slot and number crashed the node

- **Found by** the reviewer of the request path.
- **How it showed.** A client sent an `in` of a short tuple, and then a `claim` with the same slot and number, a longer pattern and a read template. The node panicked.
- **Cause.** A shard repeats a slot's recorded outcome for whichever request has its number. The gateway filled the template from that tuple, which lacked the field.
- **Fix.** `Request.fits` compares an outcome's shape with the request: a claim needs a secret and tuples of its pattern's length, and any other request no secret. A misfit gets `id_mismatch`.
  A digest in every slot's record would be exact, but would change the stored format and cost every job, for a mistake that only a faulty client makes, and only to its own requests.
- **Tests.** `TestOutcomeOfAnotherRequestIsAMismatch` in `gateway`, and `FuzzFrames`, which now reuses numbers.
- **Cost.** A few comparisons for each reply.
