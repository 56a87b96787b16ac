# The fourth run at 6,000 cameras

## The question, written before the run

The [third run](third-run-at-6000-cameras.md) was invalid because of the test's own machines, and ran with a deadlock that is now fixed. With 56% more CPU for the checkers and
over twice as much for the consoles, is the run valid? Do the 20 lost frames, the 9 wrong causes and the missed intrusions remain without the deadlock, and what causes them?

They have never appeared on one host, which cannot carry 30 Gbit/s. They came from the slowest few of many machines, so the 160 machines stay as they were.
