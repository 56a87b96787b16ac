# The console's directory of cameras

## Problem

Each console read every camera at its start and every five minutes, to search them and to name them. At 100,000 cameras that is 50 MB through the hub and over every station's link, for each console.

## Options

| option | verdict |
| --- | --- |
| A compact list of IDs, sites and names | About 4 MB, by arithmetic. It still grows with the fleet, and the Admin table needs the other fields. Not built. |
| Load on demand at every size | One mechanism, but a fleet of 200 cameras would wait for a request at each search, and a site whose cameras are all removed is not in the coverage. |
| Preload up to one page (10,000), and load on demand above | Chosen. Both share the store of sites and its invalidation by the coverage's tags. |

Lists have a row for each camera from the coverage's counts, so the scroll position is stable. A row that stays in view for 100 ms loads its site. Titles are requested by ID, 100 at a time.
A search runs at the gateway by substrings, which include all that the console's word matcher accepts, and the console applies that matcher to the pages. The hub keeps a search text of each camera and asks only the cells that
match: without it, a rare word would call every cell.

## Measurements

`web/e2e/hub.benchmark.ts`: Chromium, a real hub, and 300 emulated cells of 334 cameras whose lists take 40 ms. Old and new ran alternately, three times each, with three page loads in a run, on a crowded host.
One run of the old console timed out at a load average of 190, so it has six samples. The times include the test driver's polling.

| | all cameras at once | on demand |
| --- | --- | --- |
| Camera lists read in a session | 49.6 MB | 0.7 to 0.8 MB |
| Camera list usable after a page load | 5.1 to 7.1 s | 0.3 to 0.6 s |
| A jump to the middle of the list | 0.1 to 0.2 s | 0.3 to 0.6 s |
| A search for one camera | 0.2 to 0.4 s | 0.2 to 0.4 s |
| Scrolling, frames a second | 54 to 60 | 48 to 58 |
| 40 cut cells are named | 4.4 to 4.9 s | 4.5 to 4.9 s |

The hub takes 4 s of the last row to call a cell unreachable. The first version on demand still read 40 MB: the rig's one real cell has cameras without a site, and that request went to all cells, whose emulation ignored the filter.
The hub now asks only cells that have such cameras.

## What remains

The coverage lists the ID of each camera of a cut cell, once a second for each console: 13,000 IDs with 40 cut cells. Each loaded site rebuilds the list's 100,000 rows, which is the longest frame of 50 to 120 ms.
