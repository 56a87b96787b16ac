# Which unencrypted segments a reader trusts

**Problem.** A segment's own header said whether it was encrypted. Whoever could write to a video disk could substitute unencrypted video
with a matching CRC, and the gateway signed it as evidence.

The writer now declares the format when it opens an epoch, and control stores it. The first release declared none, which left three options:

| option | result |
| --- | --- |
| Trust plaintext in every undeclared epoch | Held video stays forgeable for good, also in clusters that never used `--store-plaintext`. |
| Trust it when no other member has an encrypted copy | Fails when both disks are changed, or the other is down. |
| **Refuse it by default** | Chosen. A writer with `--store-plaintext` marks its camera's undeclared epochs as plaintext. `--read-plaintext` on the gateways covers the rest. |
