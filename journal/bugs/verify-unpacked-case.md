# `verify` could not check an unpacked case

The client tester, a model, followed the advice to unpack a repacked case, and was told to use a newer faircam.

- **Cause:** only a zip file was read as a case.
- **Fix:** a case's manifest is verified with the videos beside it.
- **Cost:** none.
- **Test:** `TestUnpackedCaseIsVerified` fails without it.
