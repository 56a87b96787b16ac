# One cluster with 24,000 cameras

## The question, written before the run

Does one cluster of 592 real converged machines keep P1 to P5 at 24,000 cameras, through the three named failures and the loss of two machines, the leader and a rack? If not, what breaks first?

One host cannot say. [Emulated machines](control-at-scale.md) load only the control plane, and 32 cores barely verify 6,000 cameras. A rehearsal with 16 machines and 640 cameras took 0.16 cores a machine,
2.4 millicores a camera for the checker with its gateways, and 0.6 for the simulators: 170 cores at full size, before the kernel's and the tunnels' work for half a million packets a second.

The smallest set-up that answers it puts eight machines, each its own process with its own directory, on each of 74 hosts of 4 cores. With control, gateways, checkers and simulators that is 131 hosts and 560 cores.
