# `TestSimultaneousSignInsSucceed` failed on a busy host

J51, seen by developers, who are models.

- **Symptom:** six copies on one core all failed, with 503 for the last 6 or 7 of 20 sign-ins.
- **Cause:** its Argon2 hashes take seconds of CPU under the race detector, and had to end within the route's 15 s. So it measured the host. The 503
  is the right answer of an overloaded gateway.
- **Fix:** the test calls the service, which has no timeout. It holds the hash slots until all 20 attempts wait, so their overlap is now certain.
