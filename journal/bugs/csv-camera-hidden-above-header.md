# `#` or a quotation mark hid a camera above a CSV header

The client tester, a model, found three rows that `camera import` omitted with exit status 0, after the fixes in `bugs/csv-rows-above-header.md`:
`# 1 Gate,n1,rtsp://...`, `#1 Gate,a1,critical` and `a1,Dome 5" north,critical`.

- **Cause:** rows were classified as comments or as unparsable before the check for cameras, and each earlier fix added an exception to that.
- **Fix:** a row can be imported only with a stream URL or a stored camera's ID. Every row above the header is now searched for both, in its raw text and
  with every delimiter. The one exemption is `# ` where `id` is the first column, since no ID starts with `#`.
- **A gap in that fix:** the API tester, a model, hid a camera with a name whose second line starts with `# `. Such a line can have a later cell only if it ends the quoted
  one, so the exemption no longer covers a line with a quotation mark that follows an earlier one.
- **Rejected:** refusing every row with several cells, which refuses titles such as `Exported,2027`.
- **Cost:** a commented-out camera above a header that does not start with `id` is an error that names its row. So is a quoted title in which a
  stored camera's ID stands between delimiters.
- **Test:** `TestEveryImportableRowIsAnErrorAboveTheHeader` combines names, headers, delimiters and titles, and fails without it.
