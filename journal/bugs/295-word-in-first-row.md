# 295. A first row such as `aspirin,oops` was taken for the header

- **Found by.** The tester of admitted remainders.
- **How it showed.** Three of four rows were loaded, with exit code 0.
- **Cause.** Any unknown word above numbers counted as a name. Bug 184's fix only lengthened the list of words that do not.
- **Fix.** The burden is turned round (`tabular/header_proof.go`). A row is left out unasked only if it has a usual name, or three different words where the other rows have numbers or molecules, or two that fill it. Otherwise `load` asks. A word that the lists lack now costs a question, and not a row.
- **Test.** `tabular.TestNoWordForANumberMakesARowAHeader` and `TestOrdinaryHeadersNeedNoFlag`.
- **Cost.** A narrow header with no usual name, such as `city,lat,lon`, needs `--header`.
