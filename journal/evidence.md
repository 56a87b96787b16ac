# Evidence format

**Problem.** One changed byte of either file must fail verification, offline, and the manifest must not claim video that the
file lacks.

| signature | verdict |
| --- | --- |
| Over canonical JSON | Whitespace, key order and duplicate keys could change unnoticed. |
| JWS or DSSE | The payload is base64, so a recipient cannot read the gaps without a tool. |
| A third, detached file | Exact, but one more file to lose. |
| Last two lines of the JSON, over every byte before them | Chosen. Readable, and OpenSSL verifies it. |

Hex decoders accept both letter cases, so the unsigned trailer is matched against an exact pattern. A test applies four edits to
each byte of a manifest. The manifest has the key's fingerprint and not the key, so no verifier can trust it by mistake.

The first plan copied the camera's gap list into the manifest. The file can lack more than that: a segment that expires during the
export, frames before a keyframe, video in flight, and everything after a codec change. Gaps are therefore the complement of the
frames that were written, and the gap list only supplies causes.

Browsers need one download, which is a zip file. A streamed zip file cannot be unpacked reliably before its directory arrives, so
the command would need twice the disk space. It reads the same two files as multipart instead.
