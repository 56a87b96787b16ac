# An output for the site `" B"` got no events

The client tester, a model, saw the API accept that site although the cameras have `B`.

- **Cause:** a camera's site is trimmed, and an output's was not.
- **Fix:** both are trimmed. `site set` now prints the same note as `output set` for a site without cameras.
- **Cost:** none.
- **Test:** `TestSitesAreTrimmedAsThoseOfCameras` fails without it.
