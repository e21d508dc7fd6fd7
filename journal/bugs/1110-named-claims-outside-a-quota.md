# 1110. Named claims and updates keep their tuples outside any quota

- **Found by.** The fix of bug 996, which left it.
- **How it showed.** The records of 300 named claims kept 150 MB in a space with a quota of 5 MiB.
- **Cause.** Only plain takes were counted. Refusing writes would not have been enough, since one large tuple can be claimed or updated again and again.
- **Fix.** What a named claim or update keeps beyond 4 KiB counts like a take's tuples, and `acknowledge` frees it. At twice the bound, the space also refuses claims and named updates. By then every job that it held at the bound has had room to run.
- **Test.** `sim.TestNamedClaimsAndUpdatesKeepOnlySoMuchUnderAQuota`.
- **Cost.** A program that names claims or updates with larger answers must acknowledge them under a quota. Smaller records stay outside the quota, as the record of every named `out` does, and so grow with the number of requests.
- **Not chosen.** Dropping the job when its claim ends needs no refusal, but a script that is run again is promised the same answers. Counting every byte would stop ordinary workers, as in bug 1112.
