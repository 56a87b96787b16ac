# `camera set` changed malformed zones

The client tester, a model, saw `--zones` read `[0.1]` as `[0.1,0]` and drop a third number, and `--zone-settings` ignore a second list.

- **Cause:** Go's JSON decoder pads and truncates arrays, and a streaming decoder stops after one value.
- **Fix:** the flag and the CSV column share `api.ParseZones`, which needs two numbers for each point. Text after the settings is an error.
- **Cost:** none.
- **Test:** `TestMalformedZonesAreRefused` fails without it.
