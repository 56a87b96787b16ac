# Exact event filters, and the site of a recording

## Problem

Filters were applied to each page after reading it, so `GET /audit?user=` returned empty pages. Site filters were
lists of the cameras that are in the site today, so moving a camera or reusing its ID handed its history to another site.

## Options

| for | option | outcome |
| --- | --- | --- |
| filters | Scan until the page is full | A rare action reads 400 days. |
| | One table for each combination | Camera, site, priority, state, user and action give too many. |
| | **One index of labels, intersected by seeking** | Chosen. It replaces the camera table, which held a second copy of each record, and both state indexes with their removal calls. |
| site | Only the camera's history of sites | Lost when the camera is deleted, and has no name or priority. |
| | Only a site in each event | Video has no event, and the first release's events have no site. |
| | **Both** | Chosen. An event without a site uses the history, and has none before the camera's admission. |
| reopening | The latest update wins | A slow acknowledgement would undo a resolution, and clocks would decide. |
| | **The highest (reopen count, state) wins** | Chosen. The first release's updates have count 0 and keep their meaning. |

An update is written in one batch with the alerts that it covers, so every member of its quorum can label them. Its count
is the highest within two matches. Otherwise a reopening of C would outrank a later resolution of A on the alert B between them.

## Mistakes

- Video starts at the keyframe before its interval, so clipping the interval still gave the new site up to one GOP of
  the old. The start now moves to the first keyframe of the permitted period.
- The request first kept a copy of the camera's site. Live view refreshes the camera and not that copy, so a viewer
  would have kept watching after a move. The site is now derived unless the call reads a recording.
- Every console loads the picture of every new alert, and each load was an audit entry for its camera. Loads within 10 s
  of the alert now share one entry for each user and 5 minutes.
