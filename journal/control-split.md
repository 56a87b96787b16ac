# Splitting the controller

**Problem.** `controller` had 200 methods in 42 files and one struct of volatile state, in which the deletion state even held the cipher of the access copies. Nothing showed
what a function could change.

**Options.** Packages would have forced most of the state's fields to be exported, and the tests, which drive several parts on a virtual clock, into a package of their own.
Embedding would have kept every method reachable from every other. I chose 17 types in one package, each with explicit fields for the others that it uses, wired in one function.

**What the dependencies showed.** I derived them from the calls, and found three cycles:

- Retention and the audit called each other. Both now use the audit's schedule, and the controller dispatches the acknowledgement of losses.
- Storing a camera or a node updated the planner and the retention. The store now has two callbacks.
- The layout cached the limits of admission, which count the held space. Each caller that changed the retention had to clear it. The estimator of space now keys its cache by both.

The largest type is the monitor, with 47 methods at the split; the largest service had 25. The tests changed only in the paths to the methods.
