# A camera that was removed and added again stored overlapping segments

ID: storage 3. The storage tester, a model, found it.

**Symptom.** After a removal and a quick new admission, segments of two epochs covered the same time, and exports omitted video.

**Cause.** An import of a removed camera may write after the last seal. The next writer took the end of the log only from epochs that are not imports.

**Fix.** A takeover seals every earlier open import as empty, and starts after the sealed ones. Imports stay out of `earlierEpochs`, so that a rollover
still recognizes its own epoch and aborts none.

**Cost.** An import that runs during a takeover is repeated. It has at most 16 segments.

**Test.** `TestWriterOfAReaddedCameraStartsAfterItsImports`.
