# Parity on separate machines

## The question, written before the run

Parity is the default, and every run on separate machines had a retention too short for it. An encoder takes 36 MB/s more from the network, and a rack's failure starts a rebuild beside a failover. Do recording lag, alerts and memory stay as they are with two copies?

Loopback hides the cost of those bytes, and one host cannot carry twelve racks at 40 cameras a machine. The loads in question are each machine's own, so a quarter of the full size answers it: 36 machines in twelve racks, with 1,460 cameras.
