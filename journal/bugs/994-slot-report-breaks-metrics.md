# 994. Two pings break a node's metrics

- **Found by.** The tester of HTTP and access.
- **How it showed.** `/metrics` answered 500 for good.
- **Cause.** Patterns that are encoded differently print alike, and Prometheus's library refuses a page with a repeated series.
- **Fix.** A scrape adds up the values of a repeated series, whatever its source.
- **Test.** `metrics.TestSeriesThatPrintAlikeAreAddedUp`.
