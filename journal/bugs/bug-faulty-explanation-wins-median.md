# A faulty explanation could win the median

Status: fixed

- **Found by:** a model-run reviewer, by reading.
- **How it showed:** A false record with the number of verdicts of the honest ones was selected, and so was a padded one of two.
- **Cause:** A node asked three full nodes, and compared only the number of verdicts.
- **Fix:** It waits for up to 2f+1 records of 13 random full nodes, and also compares their reason, value and encoding. Above 21 full nodes an honest majority
  of those is likely, not certain.
- **Cost:** Up to 13 calls per explanation instead of 3.
- **Test:** `TestMinorityOfFalseRecordsIsNeverSelected`.
