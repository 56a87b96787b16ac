# Open GOPs were damaged after a live skip, and in evidence after a pause

**Found by** the video tester, a model, reading the code.

**Cause.** A live viewer filtered leading frames only at its start, and an H.265 keyframe after a skip or a move stayed a CRA picture. Evidence made it a BLA
picture whenever the frame spacing grew, which drops its leading frames, and not after a gap of 1 ms.

**Fix.** A viewer restarts its filter wherever it misses a frame, and marks the broken link. A relay says where a new owner does not continue the stream, and
compares the owners' GOPs without their leading frames, which a new connection lacks. The evidence writer is told the real gaps.

**Cost.** One copy of an H.265 keyframe for each skip.

**Tests.** `TestViewerThatMissesFramesOfOpenGOPsGetsOnlyCorrectPictures`, `TestNewOwnerContinuesAnOpenGOPWithOrWithoutItsLeadingFrames` and
`TestExportKeepsLeadingFramesAfterAPauseBeforeAKeyframe`.
