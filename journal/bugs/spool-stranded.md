# Spooled video was never stored while its camera stayed offline

ID: history 4. The history tester, a model, found it.

**Symptom.** A capture machine and its camera were cut off together, and the camera then failed for good. Its last 25 s stayed in the spool.

**Cause.** An import filled only gaps before the end of the log. The new owner had no video, so that end never moved.

**Fix.** The importer asks the owner for an *import floor*. A writer that has been idle for 10 s promises to append nothing before that time. If it gets earlier
video after all, it stops as if fenced, and its next takeover starts after the imports. The floor is only in memory: every takeover seals the earlier imports, so no
successor needs it. While a floor is set, readers confirm their view with control, so they see the import at once.

**Not done.** Storing the floor in the epoch: an older leader would drop the field.

**Cost.** One more call for an import that is ahead of the log. Owners of the previous release grant no floor, and the video waits as before.

**Test.** `TestImportPassesTheEndOfTheLogOfAnIdleWriter`.
