# The wall showed an old picture uncovered

Console 12, found by the console tester, a model. A tile that opened on an old picture stayed bright for as long as no current one came.

**Cause.** The `still` state had no limit, and the tile's header hid its notice.

**Fix.** A picture is ready only while its capture time and its arrival are both recent. A still is dimmed, labelled at the top, and covered
after 3 s. A tab that becomes visible starts covered.

**Test.** `web/src/live/live-video.test.ts`.

**Cost.** A view that waits over 3 s for a keyframe says "No live video" meanwhile.
