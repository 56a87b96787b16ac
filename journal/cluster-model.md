# Where the cluster's model is stored

**Problem.** A model had to be copied to every detect machine and named in its flags, so the default was `motion`.

| option | against it |
| --- | --- |
| Each detect node downloads a URL | Stations have no internet, and the URL can change or vanish. |
| The gateway pushes the file, and new detect nodes copy it from peers | A cluster with one detect node loses it with that disk. It needs a second replication protocol. |
| **Documents of 64 KiB in the control state** | Gateways' views grow by the file's size, 3.7 MB for YOLOX-Nano, and the file is limited to 24 MiB. |

The last has replication, backup and recovery already. Only a description is in every view; detect nodes fetch the chunks, verify the SHA-256 and keep the file.
The description is written with the chunks' revisions as guards, and old chunks are deleted with the description's, so two uploads cannot leave one without its file.
Keeping the chunks out of gateways' views was left undone, because recovery treats a document that such a view lacks as deleted.

One detect node runs the file before it is stored, so a wrong file or format replaces nothing. The cluster's model wins over a node's flags, since it is
the later instruction.

A request without `detector` used to reset a stored camera to `motion`. With a default that depends on the cluster, that would have switched stored
cameras at their next import, so it now keeps their detector.
