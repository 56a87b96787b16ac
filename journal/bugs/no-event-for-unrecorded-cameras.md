# `cameras_not_recording` raised no health event

Connectors 11, found by the connectors tester, a model.

- **Cause:** the problem was computed only for a status request.
- **Fix:** each gateway polls the coverage, and announces changes by site. The metric has the problem too; the general rule excludes it, since it has
  its own.
- **Cost:** one status read of all cameras every 3 s for each gateway, which an open console already caused.
- **Test:** `TestUnrecordedCamerasAreAnnouncedOnceAfterAFailoverHadTime`.
