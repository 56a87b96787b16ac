# `camera import` omitted rows, or changed values that the file did not

Found by the client tester, a model: two joined lists with three cameras gave "1 created".

- **Cause:** everything above the best header counted as a title. A missing cell counted as an empty one. Reading trims cells and line breaks, which changed
  exported values, and it refused any U+FFFD.
- **Fix:** a header with other columns is an error, and so is a row above the header with a stream URL or a stored camera's ID. A row with neither could not be
  imported anyway. A missing cell keeps its value, as a missing column does; an error would refuse hand-typed lists. A cell that reads as the stored value's export
  keeps that value.
- **Cost:** a title with a cell that is a stream URL needs a `#`. Another cluster gets
  the trimmed values, and refuses a cell with U+FFFD.
- **Tests:** `TestCameraAboveTheHeaderIsAnError`, `TestOmittedCellKeepsItsValue`, `TestExportChangesNoStoredCamera`.
