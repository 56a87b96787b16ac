# Over HTTP/2, a live view ended after 60 s without video

Found by the clients tester, a model.

- **Cause:** the write deadline stayed set, and HTTP/2 resets a stream at its deadline even if it is idle.
- **Fix:** the deadline is cleared after each write.
- **Cost:** none.
- **Test:** `TestIdleHTTP2ResponseOutlastsTheWriteTimeout`.
