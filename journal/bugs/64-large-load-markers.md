# 64. Large load markers broke the list of bags for everybody

- **Found by** the reviewer of the server.
- **How it showed.** With a marker of 1 MB in each of 24 spaces, `/v1/bags` listed the shards as missing.
- **Cause.** A leader put every space's markers into its report whole, and the report outgrew a message between nodes.
- **Fix.** A report has at most 256 loads, with names and paths cut at 512 bytes. It skips a marker that is larger than any load writes, and says that it left something out. Refusing such markers would not have
  helped a cluster that has them, nor bounded their number. The gateway now sums the loads in linear time.
- **Test.** `TestLoadMarkersCannotBloatAReport` in `leader`.
- **Cost.** None.
