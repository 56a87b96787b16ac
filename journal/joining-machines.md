# Joining machines, and backup

**Problem.** 160 machines each need certificates, role secrets and a configuration, from one command.

| option | verdict |
| --- | --- |
| Copy the authority file to each machine | Every detect machine would hold the video key and the evidence key. |
| Join through the gateway | Gateways do not hold the CA key, and may serve an operator's certificate that the token cannot pin. |
| Stored tokens, as kubeadm has | Revocable, but issuing one needs a quorum and an API credential. |
| Stateless token with a MAC, checked by any control node | Chosen. Not revocable, so it expires in 2 h and can be limited by role. Revocation came later: see revocation.md. |

The client requires the pinned root and also the control role in the server's certificate. With the root alone, any detect
node could collect a token that grants control. 200 `join --no-start` processes at once finished in 1.8 s on loopback.

Backup first looked like an API call. That would let an admin token read camera passwords, which the API never returns, and
gateways lack the CA key anyway. It runs on a control machine through a client that does not register as a node; an ordinary
client would have left a node named "backup" down for ever.

## Wrong guesses

- An empty host means all interfaces in Go, but etcd refuses `:7302`. All loopback runs used IP addresses, so the first real
  machine with a DNS name found it.
- "Ready" did not mean "answers". A control node chose the cluster clock only after it had heard from a second node, and no second
  node could join until it answered. The default roles include a gateway, which hid this; a test with `--roles control` and the
  restore test both hung.
- Repeating `join` was going to rewrite the configuration. A repeat without `--disk` would then hide a machine's video, so it
  changes only the control addresses.
- The default address is the one on the route to the control node. On the control machine itself, Debian resolves the host name to
  127.0.1.1, so a role added there advertised loopback. A run of the package under systemd, in an emulated Debian 12 machine,
  showed it. Added roles now take the address of the installed ones. That run also covered restart after SIGKILL, upgrade and purge.
