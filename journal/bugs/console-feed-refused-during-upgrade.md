# A gateway of the previous release refused the console's feed

**Cause.** The console subscribed to `escalation`, and `bb87e2b` answers 422 for an unknown type. The console took that for a rejected cursor and dropped it, so behind a load balancer it also lost its replay.

**Fix.** Types that a client can do without go in `optional_type`, which an old gateway ignores. No escalation exists before every node is upgraded. A retry without the type would have been code only for old programs.

**Test.** `rolling-upgrade.test.ts`, which also passed with the `bb87e2b` binary.
