# The load that breaks a converged machine

## The question, written before the run

At 6,000 cameras a machine of 5 cores has 40 cameras, and 60 after a hall's failure. With more, which resource breaks which promise first, and does admission refuse that load before?

One host cannot say: loopback hides the kernel's work for packets, which is a third of a machine's CPU time in the large runs. Control and the gateways used under a core each at 6,000 cameras, so the limit is a machine's own,
and a few machines show it. The run has nine of the same kind, with 40 to 130 cameras each. They declare a 10 Gbit/s link, so that admission must find the limit of their CPUs by itself.
