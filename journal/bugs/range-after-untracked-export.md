# A resumed download joined a short file of 050efbe and the complete one

**Found by** the clients developer, a model, by reading. On real processes, a `050efbe` gateway served 62,194 bytes while a camera's link stalled. After the
upgrade a `Range` without `If-Range` got 206 from a file of 80,862 bytes, and the joined file equaled neither.

**Cause.** That release exports what is stored so far. Its audit entry looked like that of a file which a newer gateway has checked to be complete.

**Fix.** A stored export entry now has `tracks_version`, which the API does not show and older gateways ignore. An entry for the same interval without it, from
the 4 minutes that are already searched, is an unknown version, so the reply is the whole file. The same run then got 200, and a plain resumption 206.

**Cost.** A complete file that `050efbe` served in those 4 minutes also needs `If-Range`.

**Open (`range-across-upgrade`).** A spool's backlog can extend a file later than that. **Failed attempt:** searching all later entries covers it, but ends the
resumption of every file that `050efbe` has served, which its manual promised. The two entries are equal, and a segment has no time of its acknowledgement.

**Tests.** `TestRangeOfAFileThatWasServedWithoutItsVersion` fails without the fix, and has the expected failure.
`TestRangeOfARecentCompleteFileOnAnotherGateway` fails if the new field is ignored.
