# 3100. One lost reply repeats a part for a reader that moves parts away

**Found by** a tester who worked from other systems' documents.

**How it showed.** The answer to the copy that names a part was lost. The reader had deleted the part, and the repeat brought it back.

**Cause.** A plain copy leaves no trace once its target is gone, so the drain could not tell a lost answer from a lost request.

**Fix.** The copy goes into a multipart upload, which can be completed only once. A repeat gets `NoSuchUpload`, and makes nothing. That is also the answer if someone has aborted the upload. So if the part is not there either, the drain keeps the rows as `.spare-*` and says so, and after an hour, when a bucket's rule could have struck, it copies again. It costs two more requests a part.

**What remains.** A drain that is killed or overtaken between naming a part and deleting its hidden copy can still repeat it under the same name. Its successor could find the upload's ID in the record. But two histories leave the same bucket: the upload was completed and a reader took the part, or it was aborted, as the manual advises for those of killed commands. The first needs no copy and the second needs one. A step that both names an object and leaves a lasting mark would tell them apart, and S3 has none. So the drain repeats, and never loses. Its record cannot help, since that and the naming are two requests: a mark before the naming is the same in both histories, and the kill comes before a mark after it. The case is `bugs/reported/left/3100_killed_drain_repeats_a_part.py`.

**Tests.** `storage.TestBuckets/once` loses the answer to each request in turn, beside a reader.
