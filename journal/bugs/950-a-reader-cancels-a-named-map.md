# 950. A reader cancels a named map

- **Found by.** A reading of other systems' bug reports, and a trial as a chemist.
- **How it showed.** Ctrl-C cancelled the stored calls.
- **Cause.** The standard `map` cancels what its reader leaves.
- **Fix.** A named `map` hands it stand-ins, whose cancellation does not reach the calls.
- **Left.** By reading, joblib's `abort_everything` still cancels a named executor's calls.
- **Test.** `test_a_named_map_keeps_its_calls_when_its_reader_stops`.
