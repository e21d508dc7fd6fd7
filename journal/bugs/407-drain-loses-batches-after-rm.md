# 407. A drain whose files were deleted lost the batches on their way, and said that it had lost nothing

- **Found by.** The tester of clients and connectors.
- **How it showed.** After `rm results.csv*` and the advised second run, 190,652 of 2,000,000 tuples were nowhere.
- **Cause.** A drain that stopped counted on its state file, which alone leads to the takes in flight. Every such stop was reported as lossless.
- **Fix.** Every stop goes through `drain.stop`, also one for a signal or an outage. It sets the rows of a deleted file aside and writes the last saved state again, in a folder that it makes again if need be. If another drain may have the name by then, the state is set aside too. If the rows were cut off, or either cannot be written, the message says what is lost.
- **Test.** `exporter.TestADrainKeepsItsPlaceWhenItsFilesAreDeleted` and `TestADrainAdmitsWhatItCouldNotKeep`.
- **Cost.** A deleted folder comes back. A state that was moved along with its file leaves a copy behind, which makes a later drain of that name refuse.
