# Rows above a CSV header

The API tester, a model, found three cases after the first fix of cameras above the header.

- A row of labels above the header was refused as a second header, which `050efbe` had accepted. It is now an error only if other rows lie between the two.
- A camera whose name starts with `#` was taken for a comment, and sorting puts it on top. A row with a stream URL is now a comment only after `#` and a space.
- A camera with a bare quotation mark was skipped as unparsable. Its line is now searched for a stream URL.

`TestRowOfLabelsAboveTheHeaderIsATitle` and `TestCameraAboveTheHeaderIsAnError` fail without these. Cost: `#a,rtsp://...` above the header is now an error that names the row.
