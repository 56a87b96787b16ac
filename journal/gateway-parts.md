# The parts of a gateway

**Problem.** `gateway.server` had 197 methods in 49 files and 35 fields. Any handler could reach any field, so nothing said what a
route needed, and there was no place at which a request could leave for another cluster.

**Options.**

| option | result |
| --- | --- |
| Embed smaller structs in `server` | Rejected without trying: every method would still reach every field. |
| One package for each service | Not done. `request` has 18 fields that handlers and the auditor share, and 43 test files use internals, so nearly everything would be exported. Nothing that types do not give would be gained. |
| One type for each job, in one package | Chosen. |

**Method.** Each method was assigned to a type, and a script listed the fields and the other types that each type then used. Those lists are the
structs. They showed three dependencies that were only accidents of file layout (the case holds, the raw segment read and the batch schema), which were moved.

**Result.** The largest type, `playbackService`, has 30 methods. `server` has 6, and only connects the parts. The dependencies have no cycle:

```
router -> authorizer -> viewGuard, cameraDirectory
eventReader, streamSender, listLimiter, auditor      shared by the services
alertService <- feedService <- announcer
recordingIndex <- timelineService, playbackService, announcer
liveService, holdService, cameraService, clusterService, accountService, auditService, outputRoutes
```

Every call passes `router.serveRoute` before its parameters or body are read, which is where a hub can hand it to a cell. The tests changed only in the
paths by which they reach internals.
