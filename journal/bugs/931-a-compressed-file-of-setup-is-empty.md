# 931. A compressed file that `setup` opened is empty

- **Found by.** A review of the Python library.
- **How it showed.** All jobs were finished, and a bzip2 file had 0 bytes.
- **Cause.** The file lived until Python tore its modules down, which closes files in no fixed order.
- **Fix.** At its exit a child drops its state, flushes its files, and closes archives and then compressors. A gzip file is also flushed after each job. A child that is killed still cannot write a file's end.
- **Test.** `test_the_compressed_files_of_setup_are_whole`.
