# The third run at 6,000 cameras

## The question, written before the run

Each tail of [the second run](second-run-at-6000-cameras.md) now has a fix: the successor that got 178 cameras, the join that waited for silent nodes, admission, and the checker's reads.
Is the run now valid, and what still breaks? None of those tails had appeared on one host. Parity and the search index are new since then, and have never run at the full bitrate.
The layout is the same, since every tail came from the slowest few of many machines.
