# `disk: /d1, /d2` recorded into another directory

The client tester, a model, found that this YAML line made a disk of `" /d2"` under the working directory.

- **Cause:** the flag parser splits lists at commas and keeps spaces. Arguments, environment variables and every other list, such as `control`, had the same fault.
- **Fix:** `trimListFlags` wraps the parser of every comma-separated flag. It also drops an empty path, which meant the working directory.
- **Cost:** a node whose path with spaces exists refuses to start and names it, because trimming would silently abandon the video there.
- **Tests:** `TestSpacesAroundListItemsAreRemoved` and `TestExistingPathWithSpacesIsNotReplaced` fail without it.
