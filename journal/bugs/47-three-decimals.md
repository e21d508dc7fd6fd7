# 47. `-7.523` loaded as -7523

- **Found by.** A trial as a chemist would use it.
- **How it showed.** Another column held pairs such as `12,15`.
- **Cause.** One other column could make a point a thousands mark.
- **Fix.** That now also takes semicolons, and either smaller numbers in the column or both marks in another. Otherwise `load` asks for `--decimal`, as it does when columns prove different marks. A thousands comma beside semicolons needs the same support.
- **Test.** `tabular.TestADecimalMarkIsNotGuessed`.
- **Cost.** `0,5;2.125` above `1,5;3.250` needs `--decimal ,`. An existing test expected the guess there, and now gives the flag.
