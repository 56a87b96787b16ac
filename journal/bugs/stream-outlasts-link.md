# A live stream outlasted its playback link

Connectors 8, found by the connectors tester, a model.

- **Symptom:** a link of 3 s still delivered after 40 s.
- **Cause:** the principal did not keep the expiry of its claims, so the periodic check could not see it. The same held for session cookies.
- **Fix:** the principal keeps it.
- **Cost:** a download ends with its link, and a console's streams reconnect once a day.
- **Test:** `TestStreamsEndWithTheirLinkOrCookie`.
