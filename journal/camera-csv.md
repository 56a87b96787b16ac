# Camera lists in CSV

**Problem.** Installers keep camera lists in spreadsheets, and a misread one silently leaves cameras unanalyzed.

- **Delimiter and header.** Counting separators in the first line fails on a title row. Each delimiter is tried on the first 100
  rows, and the row with the most known names wins.
- **Encoding.** A fallback to Windows-1252 would garble GBK site names without an error. Invalid UTF-8 stops with its line and
  `--encoding`.
- **Quotes.** `LazyQuotes` lets one unclosed quote swallow all later cameras into a cell, so it is off.
- **Unknown columns.** Refusing all of them rejects every real sheet, and ignoring all of them turns `sub_ulr` into no analysis.
  Names one edit from an absent field, and stream URLs where `sub_url` is absent, are errors.
- **Absent columns.** The API replaces a whole camera, so a repeated import would erase zones drawn in the console. Rows are laid
  over the stored cameras.

Of 69 generated variants of a three-camera sheet, 39 gave the same result, 10 gave the changed result that they should, 15 were
refused with a message, and 5 kept text as typed. One of those 5 was a real fault that the design had missed: `central` beside
`Central` makes a second site, whose cameras an operator of the first cannot see. It is now an error.

6,000 cameras took 5.7, 6.1 and 5.0 s, check and commit together, at a load average above 130 on 32 cores.

## Import in the console

`cameracsv.Table.Import` needs four calls of a cluster. The command gives it the API client, and `POST /camera-imports` the gateway's own handlers. Sending the command's file to that
route instead would have ended `--probe`, which takes minutes. At a hub, the import listed every cell's cameras, so one unreachable cell stopped all imports. Now only that cell's rows fail.
