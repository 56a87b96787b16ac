# Other components' faults moved healthy cameras (alerts 3 and 10, J2)

**Found by** the alerts tester, a model, and a run with 1.3 s fsyncs. A hung model server, or one late camera, evacuated healthy nodes, and
one-session cameras lost 0.6 s each. With slow disks, one node got all cameras.

**Cause.** Nodes that sent no frames counted as having a working detector. One camera with 40% of a node's bitrate made it fail. An evacuation closed
even timely one-session cameras. A candidate's storage was judged only against its peers'.

**Fix.** Only nodes that send frames are evidence of a working detector, and its lack moves only cameras that use detect nodes. A node with several
cameras needs two late ones to fail. A one-session camera moves only if it is late or unanalyzed itself, or its owner leaves. A node that waits over 4
s for storage takes no camera from a running peer.

**Cost.** A node that is cut off from the detect nodes keeps its cameras if no other node uses a model. A one-session camera on a failing node stays
until it is late itself.

**Tests.** `planner/neighbor_test.go`.

**After a second test.** The storage rule first applied to every camera, so while all nodes spooled, one that lost the cameras' network kept them. It
now spares only those that are timely or late by backpressure.
