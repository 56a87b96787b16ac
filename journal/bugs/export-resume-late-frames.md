# A resumed export failed after late frames

The client tester, a model, interrupted exports while a stalled camera delivered its backlog. 8 of 12 failed with "zip: checksum error" or "it was changed".

- **Cause:** a gateway builds the file again for each request and omits the received bytes. Late frames change those bytes, so the parts did not fit.
- **Fix:** the signed hashes already detect this. A resumed download that fails them now starts again from offset 0, with the same end, at most twice.
- **Rejected:** keeping the first response's list of segments, which needs state on every gateway and would sign a gap where video exists.
- **Cost:** such an export is downloaded again.
- **Test:** `TestResumedExportRestartsIfItsPartsDiffer` fails without it.
