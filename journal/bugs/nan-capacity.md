# `--cores=nan` on one node broke `/status`

Input 8, found by the input tester, a model.

- **Cause:** `--cores` and `--network-mbps` had no validation, and JSON cannot encode NaN.
- **Fix:** a node refuses to start with a negative or non-finite value.
- **Cost:** none.
- **Test:** `TestInvalidCapacityFlagsAreRefused`.
