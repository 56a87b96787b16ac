# A cut-off gateway refused lists that nobody had changed

Found by the events tester, a model, in a fix of this release.

- **Cause:** any newer revision made its view outdated, and its own down mark is one.
- **Fix:** it compares a digest of the listed objects with another gateway's. If only record nodes answer, the view is outdated only while another
  gateway is up.
- **Cost:** one digest a second on both gateways during such a partition.
- **Test:** `TestCutOffGatewayListsWhatNobodyHasChanged`.
