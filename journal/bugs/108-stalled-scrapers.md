# 108. Eight stalled scrapers kept everybody from `/metrics`

- **Found by** a tester who followed leads.
- **How it showed.** Eight scrapers asked for a page of 414 KB and stopped reading. Other scrapes got 503 for as long as they were tried.
- **Cause.** A scrape kept one of the eight places while it wrote, and had no write deadline.
- **Fix.** The page is rendered into memory and the place given back. Sending may take 10 s, and the pages that are being sent may have 32 MiB together.
- **Test.** `TestScrapersThatStopReadingKeepNobodyOut` in `metrics`.
- **Cost.** One copy of the page for each scrape.
