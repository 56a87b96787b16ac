# Admission reserved nothing for standbys (alerts 4)

**Found by** the alerts tester, a model. Ten admitted `critical` cameras reached 36 to 53 s of lag without a fault.

**Cause.** A standby encodes and decodes as an owner does, but a camera's demand ignored its priority.

**Fix.** Admission counts a `critical` camera's encoding and decoding twice, and the planner counts a node's standbys when it chooses an owner or a
standby. A failover still ignores them when no other node has room.

**Cost.** Half as many `critical` cameras fit where `decode_cpu` or `encoder_cpu` is the limit.

**Tests.** `TestAdmissionReservesEncodingAndDecodingForStandbys`.
