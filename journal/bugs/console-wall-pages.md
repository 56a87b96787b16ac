# The wall acted on one page, or on another layout

Console 16 and 31, found by the console tester, a model. Hold, Export and Save layout took 16 of 20 cameras. Delete targeted another layout
with the same cameras, Back lost the page, and a camera that was added again stayed "removed".

**Cause.** The buttons got the current page. The layout was inferred from its cameras, the page was component state, and an ended
subscription was never renewed.

**Fix.** The buttons take every camera; a layout may have 500, and a case above 64 gets a message. The address holds the page and the
layout's name. An ended subscription is sent again every 3 s.

**Test.** `web/e2e/live.test.ts`: "Hold, Export and layouts take every page...", and `web/src/live/live-socket.test.ts`.

**Cost.** Large layouts can reach the 64 KiB limit of a user's layouts, which is refused with a message.
