# TLS on each hop, or encrypting once

**Problem.** With TLS, two copies take four AES-GCM passes and several copies through 16 KiB records, and the disks hold
plaintext.

| option | outcome |
| --- | --- |
| TLS on each hop | Kept as `--store-plaintext`, for recovery without the data key |
| GCM once, plus a GMAC for record nodes to check | Rejected. Go's GMAC ran at 3.7 to 4.0 GB/s and a whole decryption at 2.3 to 3.3 (busy machine), and the sender needs a second pass. |
| AES-CTR, then GMAC or Poly1305 | Rejected. CTR ran at 3.7 to 4.9 GB/s and Poly1305 at 2.6 to 2.8, so the sum is no lower. |
| Kernel TLS | The test kernel lacks it |
| **GCM once; record nodes recompute its tag** | Chosen |

The wrong guess was that authentication is much cheaper than decryption. Go's GCM is limited by its 128-bit GHASH.
Eighty lines of AVX-512 verify at 12.8 GB/s (one run, busy machine). Own cryptographic code is acceptable here only because
it produces no ciphertext or tag: its result must equal a tag from the standard library, any other result goes to the
standard library, and readers decrypt with the standard library. Own encryption would have saved perhaps 3% more, and
would have lost that property.

Cameras per core at 300 cameras, from the noisy series described in [wakeups.md](wakeups.md):

| version | each run | record CPU ÷ capture CPU |
| --- | --- | --- |
| TLS on each hop | 355, 243, 268 | 0.98, 0.98, 0.95 |
| Encrypt once; record nodes decrypt to verify | 406, 272, 313 | 0.89, 0.87, 0.84 |
| Encrypt once; record nodes only hash | 387, 342, 363 | 0.84, 0.86, 0.85 |

Encrypting once beat TLS in each round, by 9% in the undisturbed one. In isolation it takes 756 µs a segment against 1,363
([segment-transport.md](segment-transport.md)). The series does not resolve the assembly's gain. Profiles put verification
at 8 to 10% of all CPU before it and 2.5% after.

## Could the standard library replace the assembly?

Percent of a core in GCM code at 400 cameras, from three alternating profiles at `aeff513`, where capture and record nodes
use 83 to 99% of a core in all ([recording-cpu.md](recording-cpu.md)). The GMAC variant computed its tags without sending them.

| record nodes check | GB/s alone | capture | record | added to the recording CPU |
| --- | --- | --- | --- | --- |
| GCM's tag, by the AVX-512 assembly | 13 to 18 | 8.7, 8.9, 9.0 | 3.4, 3.6, 3.6 | |
| GCM's tag, by `Open` | 2.2 to 3.0 | 8.9, 9.1, 9.3 | 16.8, 18.1, 18.3 | 16% |
| A second tag: `Seal` with the body as additional data | 4.7 to 6.8 | 13.8, 14.1, 11.2 | 9.9, 10.4, 8.1 | 12% |

A checksum of the ciphertext inside TLS would be cheaper, but CRC32C is linear, so an attacker can change bits without
changing it.

GCM's own tag can also be derived from the library's GMAC of the ciphertext, with 50 lines of field arithmetic for the header
and the lengths (`897dfe0`, removed by `9855014`). And a benchmark machine turned out to be a Zen 3, which lacks AVX-512 and
was decrypting everything. Two more profiles of each, with a total of 92 to 96 for the first row:

| record nodes check | GB/s alone | record | added to the recording CPU |
| --- | --- | --- | --- |
| AVX-512 assembly | 13 to 18 | 3.9, 3.6 | |
| **The same with 256-bit instructions** | 7 to 10 | 6.1, 6.5 | 2.5% |
| The tag derived from GMAC | 3.8 to 5.6 | 11.8, 11.1 | 9% with its arithmetic |

The GMAC version is still our own cryptographic code and costs more, so the assembly stays, in the one form that more CPUs
run. The construction is plain AES-GCM, and `-tags purego` builds without the assembly.

A line-by-line review, by a model, found no defect:

- No branch or address depends on the key or the data, and tags are compared in constant time.
- The loop reads only whole chunks of its slice. From the minimum size up, head, middle and tail cover each byte once.
- The leading zero blocks leave the state at zero, and the length block binds both lengths.
- The instructions need AVX2 and VPCLMULQDQ, which `hasVectorGHASH` checks. The disassembly has no AVX-512 encoding.
- A wrong "no" costs only a decryption. A wrong "yes" needs a 128-bit collision or an input bit that the hash ignores,
  and a test changes every bit in turn.

## What went wrong

- `crypto/tls` reads ahead, so it would consume a body that follows a record. The socket under it ends each read at a
  record boundary.
- The first version encrypted whatever was in memory. An existing test, which changes a body after its checksum is
  computed, then saw it acknowledged: the tag vouched for the corruption. The writer now checks the CRC32C first, for 3% of the CPU.
- If both copies are changed in transit, a read reports that no valid copy exists, not that the copies are unavailable.
  The reader cannot tell the two apart. Nothing is deleted, and the next read asks again.
