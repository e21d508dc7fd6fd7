# 1155. The rerun of a gzip pipe leaves `wait` blocked

- **Found by.** The tester of the fixes to files.
- **How it showed.** A stopped pipe was run again with the same rows, and its marker stayed.
- **Cause.** Since the fix of 972, a rerun must start with the same bytes, and gzip's header has a time stamp.
- **Fix.** The fingerprint of such a pipe covers its unpacked bytes. The markers of 0.4 are still compared by the packed ones. The other packings have no time stamp, and are left packed, since a cut block of theirs may unpack to nothing and so match any pipe.
- **Test.** `TestWhichMarkersAPipeSupersedes` cuts the first pipe at every byte.
