# 3002. A save is confirmed and thrown away

- **Found by.** A tester of long jobs, and one who began from what the journal admits.
- **How it showed.** A second process saved under a detached claim, over HTTP or with a clock that was behind. It was told that the state was stored, and the next run had the older one.
- **Cause.** The libraries' serials are their wall clocks, and the shard took any serial that was not above the last for a repeat.
- **Fix.** A repeat has the same serial and the same bytes. Any other low serial is refused with `conflict` and the stored serial. Both libraries then send the state again above that, so the clock only spares a round trip. An HTTP caller gets the refusal, since its late request and its new one look alike.
- **Tests.** The machine's script "a low serial is refused, unless it repeats the last save", `progress.TestASaveGoesOnAboveTheSerialsOfAnotherProcess`, Python's `test_a_process_whose_clock_is_behind_still_saves`, and `CONFIRMS_LOW` in `saves.pml`.
