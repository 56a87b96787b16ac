# A signed manifest had the camera's later name, from another site

Found by the clients tester, a model.

- **Cause:** the manifest combined the site at the time of recording with the present name. The former site's users could read that name.
- **Fix:** `FormerSite` keeps the camera's last name in that site, and `GetOriginAt` returns the two together. Events without a stored origin use it too.
- **Cost:** an optional field, which an earlier release ignores or drops. An entry without it gives an empty name, because the present one may belong to another site.
- **Test:** `TestManifestHasTheCameraNameOfItsSite`.
