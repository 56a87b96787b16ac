# Event and playback bugs that stay open

Each was analyzed by a model, and none was prototyped.

- **J34, 503 across an unsealed import without control.** Only control knows whether the seal was committed. Listing the import could show segments that a
  later empty seal withdraws, and omitting it could hide acknowledged ones. Asking the importer does not help, since its own call may have committed. A fix
  must make a mark on the record nodes the commit point. Test: `TestReadAcrossAnUnsealedImportNeedsNoControl`.
- **J32, lost `segment` events.** They have no positions. A replay needs a cursor for each camera, or thousands of stored events a second.
  Test: `TestSegmentEventOfAPartitionedPublisherIsDelivered`.
- **J36, silence in a GOP above 4 MiB.** The viewer really has no decodable frame, so omitting the notice would show a frozen picture as live. A fix must
  retain whole GOPs or fill them from the recording. Test: `TestViewerThatJoinsALargeGOPGetsNewFrames`.
