# A live view of a removed substream stayed open

The client tester, a model, suspected it from the code, and a test confirmed that the view never ended.

- **Cause:** the choice between the streams was made only when the view opened.
- **Fix:** the view ends with 409. The console then subscribes again, and gets the main stream.
- **Cost:** none.
- **Test:** `TestViewOfARemovedSubstreamEnds` fails without it.
